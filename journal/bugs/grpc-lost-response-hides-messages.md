# A lost response hid its messages for 12 hours

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** After a network outage of 9 s, a key of a Java 5.0.3 push consumer stayed blocked.
- **Cause:** Only a repeated `attempt_id` revealed a lost response, and that client sends none.
- **Fix:** The node pings the connection after the response, and withdraws the messages unless the answer arrives by the poll's deadline.
- **Test:** `DeliveryAttemptTest#messageOfALostResponseWithoutAnAttemptIdReturns`.
- **Elsewhere:** A simple consumer's messages return with their invisibility.
- **Cost:** A late answer to the ping causes a duplicate.
