# A restored or promoted group rolled back the transactions that a split had relocated

- **Found by:** An independent model that tested recovery.
- **Symptom:** Open transactions of a `transaction-order=commit` topic were rolled back, although the backup had them.
- **Cause:** A regression of [growth-commit-order-waits-after-split](growth-commit-order-waits-after-split.md). The relocation empties the sealed queue, so the controller removes
  it. A group that returns to a state before the split skips from the open queue to its removal, and never relocated the messages.
- **Fix:** The relocator notes the topics of such messages before the removal, and assigns each to its key's newest queue in the group. That one is sealed if the key has moved away since.
- **Test:** `RestoreScenarioTest#restoredGroupKeepsATransactionThatASplitHadRelocated`.
- **Elsewhere:** Timers and all other half messages keep their queue from being removed until they are decided, delivered and expired.
- **Cost:** One pass over the open transactions in each metadata update that removes queues.
