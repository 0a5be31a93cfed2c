# After a rejoin, a redelivery skipped a key's message

- **Found by:** An independent model that tested combinations of features.
- **Symptom:** A consumer group received `created, shipped` without `paid`.
- **Cause:** The rejoin started at the old primary's watermarks, although the failover had lost them.
- **Fix:** It sends every retained message that became visible after the fork. Consumer groups get more duplicates. Retry and dead-letter topics still start at their backlog.
- **Test:** `RejoinOutcomeTest#rejoinKeepsCancellationsDeletionsAndConsumedMessages`.
