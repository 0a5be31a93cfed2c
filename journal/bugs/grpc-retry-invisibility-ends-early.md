# A retry's invisibility ended after 15 s

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** In a group with two topics, a timely acknowledgement got code 40013.
- **Cause:** The other topic's member had read the retry, and stopped when it was idle.
- **Fix:** An idle member releases its other queues, but keeps a retry queue until such receipts have ended. Keeping the whole member would have withheld its queues from other nodes.
- **Test:** `RetryRoutingTest#retryStaysInvisibleAfterTheClientsOfTheReadingMemberHaveLeft`.
- **Elsewhere:** A change of the reading member's filter still ends them after 3 s, because the leader refuses the new filter until that member has left.
- **Cost:** Until the member has left, other nodes cannot change its filter.
