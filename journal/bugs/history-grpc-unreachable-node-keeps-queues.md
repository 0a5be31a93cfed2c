# A node that no client could reach kept its queues

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** Push consumers on other nodes got some timers 20 s late.
- **Cause:** The member left only after the keep-alive had closed the connections.
- **Fix:** A push consumer that answers no ping for 3 s counts as absent, so the member leaves once its receipts have expired.
- **Test:** `DeliveryAttemptTest#messageOfASilentPushConsumerReturns`.
- **Elsewhere:** Node.js and simple consumers are not judged by pings.
- **Cost:** A pause of 3 s can move queues.
