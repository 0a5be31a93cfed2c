# An adoption did not repeat a commit that waited behind an open transaction

- **Found by:** An independent model that tested [the other fixes of the adoption](adoption-drops-expired-backlog.md).
- **Symptom:** Three committed transactions were open again in the restored cluster, and nothing was listed.
- **Cause:** Commits are repeated for the records that are read from the queues and the schedule. A held record that the cluster has too was dropped before that.
- **Fix:** Those records' commits are repeated too.
- **Limit:** A transaction that the group has rolled back, or committed and delivered, is open again in the cluster, which checks back.
- **Test:** `AdoptionCommandTest#commitBehindAnOpenTransactionIsRepeated`, which failed without the fix.
