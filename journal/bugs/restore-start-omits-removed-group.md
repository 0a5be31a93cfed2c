# `cluster start` omitted a restored group

- **Found by:** An independent model that tested restores.
- **Symptom:** A group that had been removed after the backup was restored, but not started.
- **Cause:** The restore wrote `removed` markers, and never deleted one.
- **Fix:** It deletes the markers of the backup's nodes.
- **Test:** `ClusterBackupTest#restoredNodeNoLongerCountsAsRemoved`.
