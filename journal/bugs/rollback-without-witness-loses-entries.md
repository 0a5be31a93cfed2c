# A rollback without a witness loses entries

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** A rolled-back node and a lagging one elect a leader that lacks acknowledged entries.
- **Cause:** No running node and no witness is newer than the snapshot.
- **Fix:** None exists; the proof is below. `cluster health` [warns](config-default-witness-shares-data-volume.md) of a node without a separate witness.
- **Test:** `VolumeRollbackTest#groupWithoutAWitnessWaitsForTheOldLeader`, an expected failure.

## Proof that no fix exists

The failure model: messages may be delayed for any time, a node may stop for good, and a rollback returns a node's storage, including any witness on it, to an earlier
state with the same file identities. A group of three must meet two requirements:

- **Availability:** While two nodes with intact storage reach each other, they elect a leader, however long the third is silent.
- **Durability:** A leader has every acknowledged entry.

Assume a protocol that meets both. In both of these runs, A leads until time t, and C is cut off from before t until time u.

1. A and B stop at t, and A never returns. B starts at u, and reaches C. No storage is damaged.
2. B's storage is copied at t. A and B then acknowledge an entry e, as availability requires, and stop. The client that sent e ends. B starts at u on the copy, and reaches C.

At u, B has the same storage in both runs, and C has the same state, since it has received nothing after t. Their clocks agree too. From u on, they receive only each other's messages,
so for each sequence of random choices they act alike in both runs. Availability makes them elect a leader in run 1. They therefore elect one in run 2, and it lacks e. That contradicts durability.

The argument does not depend on the protocol. It fails only if B or C can read something that changed after t, which is what a witness is:

| Witness | Why it does not close the gap |
|---|---|
| A file on another volume, synced before each acknowledgement | It doubles the syncs of each commit, and a snapshot of the whole machine reverts it too |
| Another group, or a client | Run 2 may cut it off, or have none. Waiting for it gives up availability in run 1 |

Run 2 has two faulty nodes of three, one rolled back and one absent, which is more than a majority protocol tolerates.
[rollback-witnesses.md](../rollback-witnesses.md#what-cannot-be-detected) lists the witnesses that narrow the gap. For a planned rollback, run `pomelo storage discard-log` on the
rolled-back node before its start, or start it on an empty directory: it then joins no majority until it has caught up.

## Failed attempt

`PersistentState` treated every restart as a restore, so that a restarted replica counts only in a unanimous election until it has caught up.
The test above then passed. But no leader was elected in any of the 20 seeds of `ReplicationTest#f01PowerLossOnAllReplicasLosesNoAppliedCommand` or of
`LastEntryTest#twoNodesElectALeaderAfterAPowerLossWithTornWrites`, nor in `ReplicationTest#f02EntrySurvivesFollowerRestartAndLeaderKillBeforeCommitIsAnnounced`.
A group with one dead node would stop at any restart of another, and only a promotion could start it. The change was discarded.
