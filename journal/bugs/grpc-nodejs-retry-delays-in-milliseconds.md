# A Node.js push consumer retried 1,000 times too fast

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** 17 attempts took 12.5 s.
- **Cause:** Client 1.0.8 reads the policy's seconds as milliseconds, and the node used the delay that the client asked for.
- **Fix:** The node takes every push consumer's delay from the group's settings. For FIFO groups that needs format version 3.
- **Test:** `DeliveryAttemptTest#pushConsumerGetsTheRetryDelayOfItsGroup`.
- **Elsewhere:** Scaling the policy would break later clients, whose source has the correct unit.
- **Cost:** None.
