# A backup fails while the controller runs many operations (open)

- **Found by:** [the check of operations](../operations-check.md).
- **Symptom:** with two broker groups and under 2 MiB of data, `cluster backup` fails with "its log grows or is deleted faster than it is copied", for the controller or a group.
  Its advice to raise `--rate` does not fit. It adds no backup, and damages none.
- **Runs:** 2 of 3 backups failed beside 7 callers of resets and dead-letter moves, and the first beside 6 callers of resets. With one group and one caller, none of 5 did.
- **Cause:** not established. Each operation is a metadata version, and may cause a checkpoint that deletes log which `GroupBackup` still needs.
- **Workaround:** repeat the backup once `cluster progress` lists no operation.
- **Test:** `BackupDuringOperationsTest`.
