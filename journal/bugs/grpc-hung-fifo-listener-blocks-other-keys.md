# A hung FIFO listener blocked the other keys of its response

- **Found by:** the model that fixed [the same effect of a failing listener](grpc-fifo-failure-blocks-other-keys.md).
- **Symptom:** Up to 31 other keys waited until the call returned.
- **Cause:** The Java client's `FifoConsumeService.consumeIteratively` handles a response serially, unless `setEnableFifoConsumeAccelerator(true)` is set.
- **Fix:** The settings of a push consumer never select that mode. The node already has only one message of a key outstanding, and retries in place after a reported failure, also in release 0.2.0.
- **Failed attempt:** One message in each response made timers late in `GrpcFailoverTest`; the linked entry has the figures.
- **Test:** `DeliveryAttemptTest#hungFifoListenerBlocksOnlyItsKey`.
- **Elsewhere:** A push consumer no longer has a mode that a change of its group's setting could outdate. The Node.js client 1.0.8 calls the optional `logger.debug` unchecked in its own FIFO retry
  (`ProcessQueue.eraseFifoMessage`), which explains the consumer that did not retry with a logger without it. No consumer reaches that code now.
- **Cost:** A listener runs for more keys at once. A Java consumer that started on release 0.2.0 keeps the serial mode until it restarts.
