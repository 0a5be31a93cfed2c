# Committed half messages exceeded the share of waiting messages

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** One topic's commits behind an open transaction filled `waiting_messages`, so every other topic's sends behind a transaction got `KEY_BACKLOG_FULL`.
- **Cause:** A half message behind a transaction was checked against the share, but counted only from its decision, which cannot be refused.
  The heap was not at risk: by calculation, the excess was at most 5/8 of the `transactions` share.
- **Fix:** From format version 3 on, every half message that blocks its key reserves its 80 bytes in that check.
- **Test:** `MemoryLimitsTest#committedHalfMessagesOfOneTopicLeaveWaitingMemoryForOthers`, seen failing before.
- **Second case:** Transactions that were opened under `transaction-order=commit` reserve nothing, and can wait once the topic is altered. What the largest topic has beyond 4/5
  of the share now counts for no other topic. A reservation for all such messages would lower the limit without any change of order.
  `#commitsAfterAChangeOfTransactionOrderLeaveWaitingMemoryForOthers` was an expected failure before.
- **Cost:** While many transactions are open, fewer messages can wait.
