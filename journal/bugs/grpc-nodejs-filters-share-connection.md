# Two Node.js consumers replaced each other's filter

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** Neither got an error, and 0 of 10 messages arrived.
- **Cause:** A consumer was identified by its connection, which all clients of a Node.js process share.
- **Fix:** Filters and receipts belong to the client id.
- **Test:** `FilterChangeTest#clientCannotChangeTheFilterOfAnotherOnItsConnection`.
- **Elsewhere:** A terminated push consumer's messages now return after 4 s, even if its connection stays open.
- **Cost:** None.
