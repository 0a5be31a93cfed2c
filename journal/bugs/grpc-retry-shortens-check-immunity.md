# A retried transaction was checked early, and rolled back

- **Found by:** An independent model that tested producers. The [deduplication of retries](retried-stock-send-stored-twice.md) caused it; no release has it.
- **Symptom:** After a pause of 2.7 s, checks rolled back 16 of 718 transactions whose local part took 4 s. The application relied on the immunity of 6 s.
- **Cause:** A retry joined the first attempt's transaction, whose age kept counting.
- **Fix:** Joining restarts the age. A node no longer waits out the immunity of a check that arrives while a retry can still join, and leaves it to the next.
- **Test:** `SendAttemptTest#ageOfASharedTransactionCountsFromItsRetry`. Only the reproducer covers the node's wait.
- **Elsewhere:** Remoting half messages take the same path.
- **Cost:** After a node's failure, the first check can come after 7 s instead of 6.
