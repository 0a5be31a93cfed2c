# A rollback without a witness loses entries

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** A rolled-back node and a lagging one elect a leader that lacks acknowledged entries.
- **Cause:** No running node and no witness is newer than the snapshot.
- **Fix:** None; the bug is open after a failed attempt.
- **Test:** `VolumeRollbackTest#groupWithoutAWitnessWaitsForTheOldLeader`, an expected failure.

## Why no election rule fixes it

Compare two runs, in which node C is cut off and node A leads.

1. A and B stop at time t. A never returns. B starts again, and reaches C.
2. B's volume is copied at t. A and B then commit more entries, and stop. B starts on the copy, and reaches C.

If no witness has a commit after t, B and C have the same files and receive the same messages in both runs. A rule that elects a leader in the first run,
where one node is lost and nothing else, also elects one in the second. A rule that waits in the second run never ends the outage of the first.

The only other option is a witness that is never older than an acknowledgement: a second sync outside the volume in each commit. That still
fails if the whole machine is rolled back; see [rollback-witnesses.md](../rollback-witnesses.md#what-cannot-be-detected).

## Failed attempt

`PersistentState` treated every restart as a restore, so that a restarted replica counts only in a unanimous election until it has caught up.
The test above then passed. But no leader was elected in any of the 20 seeds of `ReplicationTest#f01PowerLossOnAllReplicasLosesNoAppliedCommand` or of
`LastEntryTest#twoNodesElectALeaderAfterAPowerLossWithTornWrites`, nor in `ReplicationTest#f02EntrySurvivesFollowerRestartAndLeaderKillBeforeCommitIsAnnounced`.
A group with one dead node would stop at any restart of another, and only a promotion could start it. The change was discarded.
