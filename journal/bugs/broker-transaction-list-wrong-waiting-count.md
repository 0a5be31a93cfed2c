# `transaction list --blocking` showed transactions that block nothing

- **Found by:** An independent model that tested the broker.
- **Symptom:** Waiting counts of 1 and 5 instead of 0.
- **Cause:** The count was the FIFO's length minus one, including the transaction's own and rolled-back messages.
- **Fix:** The listing walks the FIFO. Its length is unchanged, because apply uses it and rolled-back entries still occupy memory.
- **Test:** `SplitTransactionScenarioTest#waitingCountOmitsOwnAndRolledBackMessages`.
- **Cost:** A listing takes time in proportion to the held messages.
