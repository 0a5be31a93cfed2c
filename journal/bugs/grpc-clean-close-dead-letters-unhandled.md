# Closing a push consumer dead-lettered messages that no listener had seen

- **Found by:** an independent model that tested the clients.
- **Symptom:** With `--fifo --max-attempts 1`, one restart under a backlog dead-lettered 51 to 79 of 600 messages.
- **Cause:** In its FIFO mode, the Java client drops the rest of a response at `close()`. The node counted every open receipt of a departed client as a failed attempt.
- **Fix:** The client is [no longer put into that mode](grpc-hung-fifo-listener-blocks-other-keys.md), and finishes its cache. The receipts of a push consumer that has announced its termination are no attempts.
  After a crash they count, but only the oldest can become a dead letter, because the others may only have been cached.
- **Tests:** `DeliveryAttemptTest#terminationOfAPushConsumerIsNoAttempt` and `#crashOfAPushConsumerDeadLettersNoMessageThatItMayOnlyHaveCached`. On real processes, none of the 600 was dead-lettered.
- **Elsewhere:** A simple consumer's application has received each of its messages, so they all count. A client does not report which messages it has started, so a crash can still dead-letter
  one message for each node and topic that did not cause it. Counting only the oldest message would multiply the crashes before the cause is dead-lettered by the size of the cache.
- **Cost:** A message that ends its consumer can need one further crash for each unfinished message ahead of it.
