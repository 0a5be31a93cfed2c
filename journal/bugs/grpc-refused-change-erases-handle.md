# A refused change of the invisibility erased the handle

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** The next acknowledgement got code 40013.
- **Cause:** The Java client adopts the response's handle before it checks the status.
- **Fix:** Each refusal returns the request's handle.
- **Test:** `DeliveryAttemptTest#refusedChangeKeepsTheReceiptHandle`.
- **Elsewhere:** A full request buffer refuses the call unread, and now does so with the gRPC status `RESOURCE_EXHAUSTED`.
- **Cost:** None.
