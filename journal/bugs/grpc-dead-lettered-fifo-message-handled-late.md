# A FIFO push consumer handled a dead letter after later messages

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** After `dead-letter add`, the listener saw `created`, `refunded`, `paid`.
- **Cause:** The client retried from its own memory without a limit.
- **Fix:** From format version 3, it gets `max_attempts` 1. The node counts its `ForwardMessageToDeadLetterQueue` as one failure, and applies the group's delay and limit.
- **Test:** `DeliveryAttemptTest#failingFifoMessageBlocksOnlyItsKeyAndEndsWithItsDeadLetter`.
- **Elsewhere:** A reset and a node's stop end the retries in the same way. A delivery in progress cannot be revoked.
- **Cost:** Each retry transfers the message again.
