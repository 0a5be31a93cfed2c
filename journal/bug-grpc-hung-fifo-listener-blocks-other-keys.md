# A hung FIFO listener blocks the other keys of its response (open)

- **Found by:** the model that fixed [the same effect of a failing listener](bug-grpc-fifo-failure-blocks-other-keys.md).
- **Symptom:** Up to 31 other keys wait until the call returns.
- **Cause:** The Java client's `FifoConsumeService.consumeIteratively` handles a response serially, unless `setEnableFifoConsumeAccelerator(true)` is set.
- **Failed attempt:** One message in each response made timers late in `GrpcFailoverTest`; the linked entry has the figures.
  Delivering the waiting messages again would break their keys' order, because the client would still handle the first copies later.
- **Test:** `DeliveryAttemptTest#hungFifoListenerBlocksOnlyItsKey`, an expected failure.
