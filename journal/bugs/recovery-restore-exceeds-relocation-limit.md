# A restored group rolled back the open transactions beyond the limit on relocations

- **Found by:** An independent model that tried to break the fix of [recovery-split-loses-relocated-transaction](recovery-split-loses-relocated-transaction.md).
- **Symptom:** A backup had over 16,384 open half messages with commit order, in queues that were split and removed later. The restored group rolled back the newest.
- **Cause:** Beyond the limit, a message stays in its sealed queue. That queue no longer existed.
- **Fix:** The limit does not apply to a transaction with a message in a removed queue.
- **Test:** `RestoreScenarioTest#restoredGroupKeepsATransactionThatASplitHadRelocated`, with 128 older transactions.
- **Elsewhere:** Only the relocator checks that limit.
- **Cost:** After such a restore, an estimated 100 bytes of heap for each further message, which no budget accounts.
