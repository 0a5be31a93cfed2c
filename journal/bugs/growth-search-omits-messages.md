# A search that overlapped a split or a move omitted messages

- **Found by:** The [check of splits and moves](../growth-check.md).
- **Symptom:** `findMessages` returned fewer messages than were stored, or failed with `QUEUE_SEALED`.
- **Cause:** A search listed its queues once, so it never read a new child or the target.
- **Fix:** Each page names its metadata version, and the broker refuses it after a later split or move. The client continues at the same offset in each queue of the old hash range. It reads timers and held messages of all groups again, and drops the ids that it has returned.
- **Test:** `GrowthInspectionScenarioTest`, `GrowthLookupTest`, `CrossGroupRetryTest`.
- **Remaining:** A search that the conversion of sealed queues overtakes fails, and must be repeated.
