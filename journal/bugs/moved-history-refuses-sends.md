# Moved history counts as young, so its topic refuses sends for its `min-retention` (open)

- **Found by:** an independent model that tested limits.
- **Symptom:** During `remove-group --await-retention`, every send to a topic got `BACKLOG_QUOTA_EXCEEDED` until `min-retention` after the handover, although all its history was older than that.
- **Cause:** For a moved queue's prefix, `min-retention` counts from the activation.
- **Test:** `MoveSpaceTest#movedHistoryThatIsOlderThanTheMinRetentionRefusesNoSend` is expected to fail.
