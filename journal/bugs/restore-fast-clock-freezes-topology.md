# A fast clock during a restore froze the topology

- **Found by:** An independent model that tested restores.
- **Symptom:** `replace-node` never ended in the group of a node that had been restored with a clock 1 h ahead.
- **Cause:** Each host took the version of its plan from its clock.
- **Fix:** See [the late restore](recovery-late-restored-node-freezes-topology.md).
- **Test:** `ClusterBackupTest#nodesThatAreRestoredAtDifferentTimesGetTheSamePlan`.
