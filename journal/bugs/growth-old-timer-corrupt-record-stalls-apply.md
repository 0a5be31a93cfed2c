# A corrupt record of an old timer stopped a leader's apply

- **Found by:** The simulator with `--growth`, in 1 of 150 seeds that all began with an upgrade.
- **Symptom:** After a split, the leader logged "Timers wait for an unreadable record" without end, and kept leading.
- **Cause:** A timer from before format version 4 needs its record to select its queue. Its compacted file was not repaired, and such damage never counted as blocking apply.
- **Fix:** The leader transfers its leadership, and a follower that has waited for 10 s fetches a snapshot.
- **Test:** `DiskFaultTest#leaderThatWaitsForACorruptRecordIsReplacedAndRebuilt`, with a test machine. Only the simulator covers the broker's part.
