# A transaction that was open at a split exhausted the backlog quota

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** All sends to the topic were refused, although its consumer group had a lag of 1.
- **Cause:** The waiting message stops the successor's watermark, and the backlog counted all messages above it.
- **Partial fix:** While a topic has sealed queues, an explicit quota does not count the acknowledged messages, whose size is estimated from their
  number.
- **Test:** `SplitTransactionScenarioTest#handledMessagesBehindAWaitingOneDoNotExhaustTheQuota`. The same test with the automatic quota is an
  expected failure.
- **Remaining:** Those messages cannot expire, so the automatic quota still applies to them. Omitting them there would turn one topic's refusal into a
  full disk for all. Acknowledgements beyond 1,024 ranges count too.
