# A promotion dropped a healthy broker group

- **Found by:** An independent model that tested recovery.
- **Symptom:** The survivor had been down during `add-group`. After its promotion, none of the 510 messages of the added group was delivered, and health reported no fault.
- **Cause:** The command took the plan of the first node that answered, and the controller awaited only the groups in its own metadata.
- **Fix:** Commands take the newest plan of all reachable nodes. The controller also awaits the groups of that plan, and any group that reports a newer version.
  A group's leader sends its plan to controller nodes without a leader, so the survivor learns of it even if the operator names only the survivor.
  `GroupRemovalGuard` refuses a restored controller's metadata that omits an active group.
- **Test:** `TopologyRecoveryTest#promotionKeepsGroupThatTheSurvivorHasMissed`, `GroupRemovalGuardTest`.
- **Rejected:** A topology version in each group report. The controller could not have reached a group whose addresses it lacks.
- **Open:** If no running node knows the added group during the promotion, the cluster continues without it. The group keeps its files and [refuses clients](bug-restore-added-group-acknowledges-lost-sends.md), but no command adds it again.
  `TopologyRecoveryTest#groupThatWasDownDuringThePromotionRejoins` shows that, and is expected to fail. The promotion cannot wait for a group that nobody knows, and a later merge was not tried:
  the controller may have reused the group's topic and queue ids. By reading, such a group also acknowledges sends until the controller answers it, because it cannot tell that time
  from an outage of the controller. Below format version 3, that repeats after each change of its leader.
- **Cost:** Each command asks every node for its plan, and waits up to 2 s for silent ones in each round.
