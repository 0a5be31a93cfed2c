# A FIFO push consumer can handle stale copies (partly fixed)

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** After a node's pause or partition, a consumer handled copies behind later messages of their key.
- **Cause:** In its FIFO mode, the Java client starts a response's next message only after the previous acknowledgement, which it repeats for as long as the node is silent. It also caches up to 1,024 messages.
- **Fix:** The client is [no longer put into that mode](grpc-hung-fifo-listener-blocks-other-keys.md), so it starts all messages in arrival order, and a stale copy before its successors in the same consumer.
  It does not retry by itself. A node gives a client at most 64 messages of a topic that are less than 2 s old.
- **What remains:** A copy that waits for a listener thread, or is still running, when its receipt ends. No server can exclude that. In client 5.2.2, `ConsumeService.consume` submits each message to an unbounded
  queue, and `ConsumeTask.call` checks neither the handle nor the process queue. `ClientSessionImpl.onNext` has no command that revokes a message, and the settings do not state the thread count.
  Waiting for the old holder instead would block the key for as long as that client is unreachable.
  In a recorded history of 76,442 deliveries under pauses, kills and partitions of nodes and consumers, the checker found four stale copies. All were in a consumer process that had been
  paused for 16 s, and that handled them when it resumed.
- **Test:** `DeliveryAttemptTest#fifoPushConsumerDiscardsTheCachedCopyOfADeadLetter`, an expected failure.
- **Elsewhere:** A fixed limit would let 64 slow keys block all others. One key still advances by one message for each round trip; sending several would multiply the stale copies.
- **Cost:** A listener with more than 64 concurrent calls for one node and topic is throttled.
