# A retry showed its own due time

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** `getDeliveryTimestamp()` changed between attempts.
- **Cause:** The copy did not record the original's times.
- **Fix:** From format version 3, it has them in `pomelo.origin.*`. An older copy shows no delivery timestamp.
- **Test:** `RetryRoutingTest#retryKeepsTheDeliveryTimestamp`.
- **Elsewhere:** The message type and the store timestamp derive from the same values. A dead letter is a message of its own topic, and keeps its own times.
- **Cost:** None beyond those properties.
