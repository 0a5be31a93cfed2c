# One unread message expired 40% of the history

- **Found by** an independent model that tested the broker.
- **Symptom:** The replayable history fell from 302 to 167 MiB.
- **Cause:** The expired range grew with the cube of the excess while a live record held the log.
- **Fix:** The cube now bounds only the search. From 71% on, the leader counts live and expirable bytes by region, compacted files included, and
  expires the excess. The reproducer's largest fall is from 305 to 298 MiB.
- **Test:** `EarlyExpiryTest#unacknowledgedMessageKeepsTheHistory` and `#backlogAtTheLogStartDisplacesOnlyItsOwnSize` and
  `#compactedHistoryExpiresGradually`.

Three existing tests had relied on the large expiry. Compaction now prefers a dead prefix, observes backlogs from 0.1% of the capacity instead of 1%,
and a snapshot keeps its index files. The smaller steps also exposed [another bug](storage-crash-leaves-log-undeletable.md). Cost: one more scan
of references for each 1% of the capacity written, while old records are live; not measured.
