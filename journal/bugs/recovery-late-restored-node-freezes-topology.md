# A node that was restored late froze the topology of its group

- **Found by:** An independent model that tested recovery.
- **Symptom:** `replace-node` never ended in a group with a node that had been restored after the controller's start.
- **Cause:** Each host took the version of its plan from its clock. The late plan exceeded every published topology, and nothing took it to the controller.
- **Fix:** The version follows from the backup's time, so all nodes of a restore get one plan, and a late one cannot undo a replacement either.
  A group's leader sends an unpublished plan to the controller, which exceeds it. That covers the restore of a single group.
- **Test:** `ClusterBackupTest#nodesThatAreRestoredAtDifferentTimesGetTheSamePlan`, `TopologyRecoveryTest#controllerExceedsPlanThatOnlyAGroupWithoutControllerNodesHas`.
- **Regression:** [A second restore ignored new addresses](restore-second-group-restore-ignores-addresses.md).
