# A backup copied a diverged replica

- **Found by:** An independent model that tested recovery.
- **Symptom:** A verified backup lacked all 100 messages since a promotion.
- **Cause:** The copy compared only positions, and kept its checkpoint when the log restarted from another node.
- **Fix:** The log is copied past the checkpoint from the checkpoint's node, may not restart afterward, and must end in an entry that the leader has. Nodes that report
  `log_diverged` are not read. The verification finds each checkpoint's last entry in the log, which refuses the mixed backups of release 0.2.0.
- **Test:** `ClusterBackupTest#copyOfAnAbandonedHistoryIsRefused`.
- **Limit:** A backup of release 0.2.0 that has only the abandoned history is consistent in itself, and still passes.
