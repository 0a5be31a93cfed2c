# A message that ended its consumer was never dead-lettered

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** With a limit of 2, every delivery had attempt 1.
- **Cause:** Open receipts and FIFO counts were discarded with a subscription's last client, and each node had only its own counts.
- **Fix:** Those receipts count as failures. `AttemptCounts` sends each change to the other nodes, and a starting adapter reads their counts before its first FIFO delivery.
- **Tests:** `DeliveryAttemptTest#fifoAttemptsOutliveTheirConsumer` and `#fifoAttemptsOutliveAChangeOfNode`, and `GrpcFailoverTest#fifoAttemptsOutliveARestartOfTheirNode`.
- **Elsewhere:** An unordered group stores the count in the retry. FIFO counts are in no log: a restart of every node with gRPC clients allows one further series of attempts, and a node that was cut off misses changes.
- **Cost:** Up to 16,384 counts in each node, and a request to each other node for each batch of changes. A silent node delays an adapter's first FIFO delivery by 2 s.
