# A promotion dropped a group that had just been added

- **Found by:** `PromoteSurvivorTest`, once by chance.
- **Symptom:** The controller lost its majority right after `add-group`. The promotion awaited the new group, accepted it in `--expect-groups`, and then continued without it and without a message. A spare could vanish in the same way.
- **Cause:** Only the nodes' plans had the addition. The controller copies lost metadata from groups, and this one had applied none. The new generation then [overrode the plans](promotion-splits-topology.md).
- **Fix:** Directly after the command that begins the generation, the controller registers each reporting group and each spare again that only the plan lists. It uses the ordinary commands, which refuse a removed id.
- **Rejected:** Registering them before the generation begins, which would reuse lost version numbers.
- **Tests:** `RecoveryTest#promotedControllerKeepsAGroupAndASpareThatOnlyThePlanLists`, `TopologyRecoveryTest#promotionKeepsGroupThatHasAppliedNoMetadata`.
- **Limit:** It needs format version 4, below which spares and groups of five do not exist. A spare whose registration and whose replacement of a node were both lost is still dropped.
