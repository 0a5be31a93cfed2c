# A gRPC retry is stored twice if its queue has moved in between (open)

- **Found by:** A model that read [the deduplication of retries](retried-stock-send-stored-twice.md). It was reproduced with replayed requests, not with a stock client.
- **Symptom:** A send's acknowledgement is lost, and a rebalance or a group's removal moves its queue before the retry. Both attempts are stored.
- **Cause:** Each broker group keeps only the call ids of its own sends.
- **Failed attempt:** Before it stored a send of a topic with sealed queues, the node searched its key's index for the message id and size. That stored the retry once, but it also dropped another client's send
  with the same id and content, and acknowledged it. [Such sends occur](grpc-distinct-sends-deduplicated.md), and a record lacks the client id that distinguishes them.
- **Not tried:** Asking the previous group for the call id, or handing its call ids to the successor. The first needs a new request before each send after a move, and the second a new command.
- **Workaround:** Set `maxAttempts` to 1, or deduplicate by message id.
- **Test:** `CrossGroupRetryTest#retryAfterItsQueueHasMovedIsStoredOnce` is expected to fail.
