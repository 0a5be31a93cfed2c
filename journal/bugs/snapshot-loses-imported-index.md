# A snapshot's index files of moved messages could be deleted during its transfer

- **Found by:** an independent model that read the code of disk limits.
- **Symptom:** the leader deleted replaced files of the store `imported` while a snapshot was being read. By reading, the rebuild then starts again.
- **Cause:** `DiskUsage.setQueueDeletionPaused` omitted that store.
- **Fix:** it pauses that store too.
- **Test:** `MoveRecoveryTest.snapshotKeepsTheIndexFilesOfImportedMessages`.
