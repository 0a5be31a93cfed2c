# A backup into the store failed with the node that copied a group

- **Found by:** the model that wrote the feature, by reading.
- **Symptom:** The command failed, although a backup into a directory continues from another node.
- **Cause:** The copy's progress is in the node's memory, and the command had no second attempt.
- **Fix:** The command repeats the backup, up to three times in all, and prefers other nodes. A new copy's checkpoint may be beyond the cut, so it cannot replace only one group.
- **Test:** `BackupObjectsTest#backupIntoTheStoreContinuesOnAnotherNode`.
- **Cost:** A repetition copies all groups again.
