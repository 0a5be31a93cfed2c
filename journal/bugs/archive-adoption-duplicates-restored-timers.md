# An adoption stored moved timers twice

- **Found by:** An independent model that tested the archive and recovery.
- **Symptom:** A timer that was in the backup and had moved existed twice, so it arrived after its cancellation.
- **Cause:** The command never asked what the cluster has.
- **Fix:** `ClusterRecords` finds it by its original id. It keeps its handle, and `MovedOutcomes` repeats a cancellation or a commit that only the adopted group has.
- **Test:** `GroupAdoptionTest#adoptionSendsEachTimerOnceAndKeepsReadDeadLetters`.
