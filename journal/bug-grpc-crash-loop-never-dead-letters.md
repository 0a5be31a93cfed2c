# A message that ended its consumer was never dead-lettered (partly fixed)

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** With a limit of 2, every delivery had attempt 1.
- **Cause:** Open receipts and FIFO counts were discarded with a subscription's last client.
- **Fix:** Those receipts count as failures, and `AttemptCounts` belongs to the node.
- **Test:** `DeliveryAttemptTest#fifoAttemptsOutliveTheirConsumer`; `fifoAttemptsOutliveAChangeOfNode` is an expected failure.
- **Elsewhere:** FIFO counts are still not replicated. Each node that gets the queue counts from 1, and so does a restarted one, so the dead letter can come late.
- **Cost:** Up to 16,384 counts in each node.
