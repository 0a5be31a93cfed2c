# `verify-backup` passed a backup whose objects were deleted

- **Found by:** an independent model that tested the archive.
- **Symptom:** The command exited with 0, and the restored cluster delivered 0 of 3,500 messages.
- **Cause:** The check was skipped once `--keep-history` had ended, which is when objects can be missing, and always for a backup in a directory. `restore` never ran it.
- **Fix:** Both commands run it. For a directory, `verify-backup` takes `--object-store`; without it, it warns, and fails once the objects may be gone.
  `restore` refuses a missing object unless `--allow-missing-objects` is given. It only warns if it cannot reach the store, since only the nodes may have credentials.
- **Test:** `BackupObjectsTest`.
