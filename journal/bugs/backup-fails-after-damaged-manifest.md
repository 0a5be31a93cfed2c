# A damaged manifest failed every later backup

- **Found by:** An independent model that tested recovery, once. It was then reproduced in a test.
- **Symptom:** `cluster backup` failed with "backup-2.manifest is corrupt".
- **Cause:** The command read the newest manifest to reuse its files, and all kept ones to delete unused files.
- **Fix:** It reuses the newest intact manifest. A damaged one does not count toward `--keep`, so it displaces no usable backup.
- **Test:** `ClusterBackupTest#damagedManifestNeitherPreventsABackupNorDisplacesAnIntactOne`.
- **Elsewhere:** `restore` and `verify-backup` still fail and name the file, since a silent restore of an older backup would lose data.
- **Cost:** No chunk is deleted until the damaged manifest is older than the kept ones, or the operator deletes it.
