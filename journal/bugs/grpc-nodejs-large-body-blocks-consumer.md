# A body of 4 MiB stopped a Node.js consumer

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** Each poll failed with `RESOURCE_EXHAUSTED`, and no later message arrived.
- **Cause:** That client accepts 4 MiB including properties, and its repeated poll counted no attempt.
- **Fix:** The node does not send such a message to it, and counts a failed attempt. In a FIFO group without a limit, the message blocks only its key.
- **Test:** `DeliveryAttemptTest#messageAboveTheLimitOfTheNodeJsClientIsDeadLettered`.
- **Elsewhere:** Simple consumers take the same path. The limits of clients in other languages were not checked.
- **Cost:** None.
