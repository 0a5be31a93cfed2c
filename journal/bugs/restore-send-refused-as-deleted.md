# After a restore, sends were refused as "deleted"

- **Found by:** An independent model that tested restores.
- **Symptom:** For 7 to 8 s, every send to a topic that had been split after the backup failed.
- **Cause:** The broker took a queue that the backup lacks for that of a deleted topic.
- **Fix:** See [the stalled member](recovery-member-stalls-after-restore-of-split-topic.md).
- **Test:** `RestoreScenarioTest#clientsReturnToTheLayoutOfTheBackup`.
