# Pending timers of one topic fill the disk

- **Found by** a model that listed the documented limits.
- **Symptom:** All topics get `DISK_FULL`.
- **Cause:** Pending timers and half messages count toward no quota, and their size by topic is not tracked.
- **Fix:** None was attempted.
- **Test:** `SendRefusalTest#pendingTimersOfOneTopicLeaveOtherTopicsWritable`.

The test is an expected failure.
