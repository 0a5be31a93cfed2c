# A paused push consumer held timers for over 20 s

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** After SIGSTOP, the group's other consumer got timers up to 23 s late.
- **Cause:** The paused client's polls received messages, which stayed invisible until the keep-alive closed the connection.
- **Fix:** `PingProbe` pings push consumers every 400 ms. One that is silent for 500 ms gets no message, and after 4 s its messages return.
- **Test:** `DeliveryAttemptTest#messageOfASilentPushConsumerReturns`.
- **Elsewhere:** A Node.js client answers no ping while its listener computes, so it keeps its messages until the keep-alive ends.
- **Cost:** A pause above 4 s causes duplicates, as for a native consumer.
