# Two leaders of a repeated term wrote the same first entry

- **Found by:** A model that ran `VolumeRollbackTest` with more seeds than CI. 4 of 300 seeds of `divergedLogIsKeptIfTheGroupHasRepeatedItsTerm` failed.
- **Symptom:** After an [unnoticed rollback](rollback-without-witness-loses-entries.md), the returning node replaced the last copy of acknowledged entries by a snapshot, without `log_diverged`.
- **Cause:** Logs that do not overlap are [compared](recovery-returning-node-erases-abandoned-entries.md) by the checksum of each term's first entry. That entry has only the membership and a timestamp.
  A restarted leader has no clock readings yet, so the timestamp is that of the log's last entry plus its uptime. Two leaders that were elected at the same millisecond of uptime wrote equal entries.
- **Fix:** Each leader writes a nonce, from its monotonic clock in nanoseconds and its node id, into four header bytes that were zero. The checksum covers them, and no release reads them otherwise.
- **Rejected:** Waiting for format version 5. A restarted leader writes its first entry before it has applied the log that names the version.
- **Wrong guess:** That a boundary had been recorded without its checksum.
- **Limit:** Two leaders that both run release 0.4.0 or earlier can still write equal entries.
- **Test:** `VolumeRollbackTest#divergedLogIsKeptIfBothLeadersOfItsTermBeganAtTheSameUptime`.
