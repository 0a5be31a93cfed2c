# A consumer that does not poll keeps its node's queues (open)

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** While one simple consumer worked on a message, 20 of 40 timers reached an idle consumer on another node 30.5 s late.
- **Cause:** `TopicConsumer` keeps its member while any receipt is open, and a poll gets only the offers of its own node.
- **Fix:** None was attempted. Releasing the queues without a receipt would leave the others late, and would make a single slow consumer rejoin at each poll.
  Releasing all queues would end an invisibility early. A fix needs a request with which a node takes another node's offers and forwards their acknowledgements.
- **Test:** `DeliveryAttemptTest#invisibleMessageDoesNotKeepItsQueueFromAnotherNode`, an expected failure.
- **Elsewhere:** By reading, a push consumer with a full cache does not poll either. Without a receipt, the queues move after 15 s.
