# A retry never reached the node of its topic

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** With two topics on two nodes, one retry was copied forever.
- **Cause:** The retry topic had one queue, so a retry that was passed on returned to the same member.
- **Fix:** A node that passes a retry raises the queue count to the member count (`RetryQueues`), which also repairs existing topics. The delay of a pass starts at 50 ms, and grows to 1 minute.
- **Test:** `RetryRoutingTest#retryReachesTheNodeOfItsTopic`.
- **Elsewhere:** Native members pass retries too, but raise no queue count; their default is 8 queues for each broker group. Forwarding offers between nodes would need a new request, and was not built.
- **Cost:** A retry can be copied several times before it arrives. The retry topic's queue count never shrinks.
