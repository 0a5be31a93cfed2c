# A backup deleted another cluster's backup whose manifest was unreadable

- **Found by:** A model that read the code. A developer reproduced it in a test.
- **Symptom:** If no manifest of a directory was intact, `cluster backup --keep` of another cluster succeeded there, and deleted the earlier backups.
- **Cause:** A regression of [backup-fails-after-damaged-manifest](backup-fails-after-damaged-manifest.md). Only an intact manifest named the directory's cluster.
- **Fix:** An empty file has the cluster's id in its name. Without an intact manifest, the command needs that file, and otherwise changes nothing.
- **Test:** `ClusterBackupTest#backupOfAnotherClusterIsKeptWhileItsManifestIsUnreadable`. `#damageOfTheOnlyManifestPreventsNoBackupOfItsCluster` protects the earlier fix.
- **Elsewhere:** The deletion of leftover chunks ran before the check of the cluster, and now follows it.
- **Cost:** A directory that only release 0.2.0 has written is refused while all its manifests are damaged, as that release does.
