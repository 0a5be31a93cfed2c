# A rebuild waited 80 s for a deleted checkpoint

- **Found by:** A model that ran an earlier version of `ReplacementRandomFaultTest` with 1,000 seeds.
- **Symptom:** After delayed manifests and one lost request, a learner repeated a chunk request for more than a minute before it restarted the transfer.
- **Cause:** Late responses raise the retry interval to 8 s, while a checkpoint's pin lasts 3 s. The sender did not answer a request that it could never serve, and the receiver made 10 attempts.
- **Fix:** From format version 5, the sender answers `SNAPSHOT_EXPIRED`, and the receiver restarts at its next timeout.
- **Rejected:** Fewer attempts, with which a slow link would never complete a transfer.
- **Limit:** The delay is still up to two retry intervals, and is unchanged below format version 5.
- **Test:** `SnapshotTest#transferOfADeletedCheckpointRestartsAfterOneRetryInterval`.
