# `verify-backup` skipped older backups

- **Found by:** An independent model that tested recovery.
- **Symptom:** It exited with 0 for a directory with a damaged older backup.
- **Cause:** It shared the restore's default, the newest backup.
- **Fix:** Without `--backup`, it reads every manifest and all of their chunks.
- **Test:** `SecuredBackupTest#verificationNamesDamageOfAnOlderBackup`.
