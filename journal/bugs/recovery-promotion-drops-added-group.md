# A promotion dropped a healthy broker group

- **Found by:** An independent model that tested recovery.
- **Symptom:** The survivor had been down during `add-group`. After its promotion, none of the 510 messages of the added group was delivered, and health reported no fault.
- **Cause:** The command took the plan of the first node that answered, and the controller awaited only the groups in its own metadata.
- **Fix:** Commands take the newest plan of all reachable nodes. The controller also awaits the groups of that plan, and any group that reports a newer version.
  A group's leader sends its plan to controller nodes without a leader, so the survivor learns of it even if the operator names only the survivor.
  `GroupRemovalGuard` refuses a restored controller's metadata that omits an active group.
- **Test:** `TopologyRecoveryTest#promotionKeepsGroupThatTheSurvivorHasMissed`, `GroupRemovalGuardTest`.
- **Rejected:** A topology version in each group report. The controller could not have reached a group whose addresses it lacks.
- **Second case:** No running node knew the added group, because it was down too. The cluster directory still lists it, so the command now refuses to promote the controller until one of its nodes runs
  (`PromoteSurvivorTest#waitsForAnAddedGroupThatOnlyTheClusterDirectoryKnows`).
- **Third case:** With `--server`, nothing that the command can read knows such a group. Only the operator does, so the command now needs all group ids in `--expect-groups`, and refuses a
  difference; `--force` does not skip that. The same test covers it.
- **Elsewhere:** A restore marked the groups that its backup lacks as removed, without a word. It now refuses unless `--abandon-groups` names them (`PartialRestoreTest#groupThatTheBackupLacksStopsServing`).
- **Fourth case:** A group that the operator has given up keeps its files and [refuses clients](restore-added-group-acknowledges-lost-sends.md).
  [`cluster adopt-group`](../group-adoption.md) delivers its messages (`GroupAdoptionTest`).
- **Cost:** Each command asks every node for its plan, and waits up to 2 s for silent ones in each round.
