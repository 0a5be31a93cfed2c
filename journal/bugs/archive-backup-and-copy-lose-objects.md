# A kept backup and a restored copy lost their objects after 7 days

- **Found by:** a model that reviewed the design, by reading.
- **Symptom:** The original cluster deleted objects that a backup in its store, or a running restored copy, still referred to.
- **Cause:** Only the backup's pin kept them. It has a fixed duration, and is in the original's log, which neither `--keep` nor a copy can change.
- **Fix:** [Holds](../archive-holds.md) in the store, which every collector of the group reads before it deletes.
- **Test:** `ArchiveHoldTest`, and `BackupObjectsTest#backupInTheStoreHoldsItsObjectsUntilItIsPruned`.
- **Cost:** Without `--keep`, backups in the store keep their objects forever. A discarded trial restore keeps its objects until its hold is deleted.
