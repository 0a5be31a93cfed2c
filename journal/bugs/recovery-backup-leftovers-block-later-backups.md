# The files of a failed backup blocked later ones

- **Found by:** An independent model that tested recovery.
- **Symptom:** After one interrupted backup, all later ones failed on a full disk.
- **Cause:** Unused chunks were deleted only after a success.
- **Fix:** They are also deleted before a backup and after a failure, unless a manifest is damaged.
- **Test:** `ClusterBackupTest#failedBackupLeavesNoUnusedFiles`.
