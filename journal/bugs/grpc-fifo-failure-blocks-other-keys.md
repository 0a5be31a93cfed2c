# A failing FIFO message blocked the other keys of its response

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** Up to 7 of 97 healthy keys did not continue.
- **Cause:** `FifoConsumeService.consumeIteratively` handles a response serially, including all retries.
- **Fix:** From format version 3, the client makes one attempt, and the node retries. A client that is behind gets one message in each response.
- **Test:** `DeliveryAttemptTest#failingFifoMessageBlocksOnlyItsKeyAndEndsWithItsDeadLetter`.
- **Elsewhere:** A listener that hung [had the same effect](grpc-hung-fifo-listener-blocks-other-keys.md).
- **Failed attempt:** always one message in a response. On four shared cores, `GrpcFailoverTest` then failed in 4 of 5 runs, with timers up to 9.6 s late.
  Batching only after offers had waited for 20 ms failed in 2 of 3 runs.
- **Cost:** More polls for a slow client.
