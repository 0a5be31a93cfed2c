# A term's boundary lacked the checksum that tells two histories apart

- **Found by:** a model that read the detection of rollbacks.
- **Symptom:** A replica that crashed between storing a term's first entries and saving the term's boundary then recorded checksum 0. That matches every checksum, so if a rollback had made two leaders begin that term
  at one position, the comparison could allow the erasure of a diverged log. The test shows the missing checksum, not the erasure.
- **Cause:** The checksum came only from memory.
- **Fix:** `TermBoundaryRecorder` reads the entry. That also completes earlier boundaries whose entries are still in the log.
- **Test:** `VolumeRollbackTest#replicaThatCrashesAtTheStartOfATermRecordsItsChecksum`.
- **Wrong guess:** A restart alone was expected to show it. The log knows its last entry without a read, and a leader commits a term's first entry before it proposes a second.
- **Limit:** A boundary whose entry is already deleted stays unknown. Counting that as a conflict would keep healthy followers from a snapshot.

`CatchUpThrottle` was suspected too. It kept a commit position that a restore generation can lower, which only ends a follower's pause early and deletes nothing. It now follows that position down, without a test of its own.
