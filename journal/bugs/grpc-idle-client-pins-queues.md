# A consumer that did not poll kept its node's queues

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** While one simple consumer worked on a message, 20 of 40 timers reached an idle consumer on another node 30.5 s late. After a simple consumer's crash, 100 timers were up to 15.4 s late.
- **Cause:** `TopicConsumer` keeps its member while any receipt is open, and a poll got only the offers of its own node.
- **Fix:** A node announces the subscriptions whose offers wait. A node with an idle poll borrows them (`OfferBorrower`, `OfferLender`), keeps the receipts, renews the loans, and forwards each outcome.
  The lender's handler call still blocks the key. Releasing only the queues without a receipt would have left the others late, and releasing all would have ended an invisibility early.
- **Tests:** `DeliveryAttemptTest#invisibleMessageDoesNotKeepItsQueueFromAnotherNode`, and `IdleNodeTest`. On real processes, all 40 timers were within 0.9 s, and after the crash only one timer was late.
- **Elsewhere:** The same path serves a push consumer with a full cache, and the 15 s for which a node without a receipt keeps its queues. A node with a backlog of its own borrows nothing.
- **Cost:** A new request between nodes, which release 0.2.0 refuses. A node with waiting offers sends each other node two requests a second. A borrowed message depends on two nodes.
