# A gRPC retry was stored twice if its queue had moved in between

- **Found by:** A model that read [the deduplication of retries](retried-stock-send-stored-twice.md). It was reproduced with replayed requests, not with a stock client.
- **Symptom:** A send's acknowledgement is lost, and a rebalance or a group's removal moves its queue before the retry. Both attempts were stored.
- **Cause:** Each broker group kept only the call ids of its own sends.
- **Failed attempt:** Before it stored a send of a topic with sealed queues, the node searched its key's index for the message id and size. That stored the retry once, but it also dropped another client's send
  with the same id and content, and acknowledged it. [Such sends occur](grpc-distinct-sends-deduplicated.md), and a record lacks the client id that distinguishes them.
- **Fix:** A [move](../shard-moves.md) takes the shard's call ids of the last minute along, and the target answers a retry with the first attempt's id.
- **Test:** `CrossGroupRetryTest#retryAfterItsQueueHasMovedIsStoredOnce`.
