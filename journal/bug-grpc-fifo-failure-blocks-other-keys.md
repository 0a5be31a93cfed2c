# A failing FIFO message blocked the other keys of its response

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** Up to 7 of 97 healthy keys did not continue.
- **Cause:** `FifoConsumeService.consumeIteratively` handles a response serially, including all retries.
- **Fix:** A FIFO push consumer gets one message in each response.
- **Test:** `DeliveryAttemptTest#failingFifoMessageBlocksOnlyItsKeyAndEndsWithItsDeadLetter`.
- **Elsewhere:** That also covers a slow listener, which one attempt for each delivery would not.
- **Cost:** One poll for each message. The throughput was not measured.
