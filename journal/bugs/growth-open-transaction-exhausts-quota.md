# A transaction that was open at a split exhausted the backlog quota

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** All sends to the topic were refused, although its consumer group had a lag of 1.
- **Cause:** The waiting message stops the successor's watermark, and the backlog counted all messages above it.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A message that waits for a transaction has no offset yet, and stops no watermark.
- **Test:** `SplitTransactionScenarioTest#handledMessagesBehindAWaitingOneDoNotExhaustTheQuota` and `#handledMessagesBehindAWaitingOneDoNotExhaustTheAutomaticQuota`,
  which was an expected failure.
