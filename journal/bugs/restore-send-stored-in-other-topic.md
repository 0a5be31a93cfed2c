# After a second restore, clients used another topic

- **Found by:** An independent model that tested restores.
- **Symptom:** Sends to `refunds` were stored in `payments`, and the member of `refunds` received payments.
- **Cause:** Two histories gave the same ids to different topics. The guards refused only ids that were newer than the client's version.
- **Fix:** From format version 3, a broker refuses a batch or a join whose version is of an earlier restore generation from which it has no queue. The client then reloads its metadata.
- **Test:** `RestoreScenarioTest#clientsOfAnEarlierRestoreDoNotReachTheTopicsOfALaterBackup`.
- **Rejected:** Refusing every version of an earlier generation. A client sends the version of its queues, which a restore does not change.
- **Elsewhere:** The requests of the RocketMQ adapters use their own node's metadata, which the restore has replaced.
