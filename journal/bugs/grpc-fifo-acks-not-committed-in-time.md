# A FIFO acknowledgement stayed uncommitted for 1 s

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** A node's death 700 ms after an acknowledgement repeated its message.
- **Cause:** One task covered several messages of a key, and reported only after the last call.
- **Fix:** An embedded member's task has one message.
- **Test:** `EmbeddedConsumerTest#acknowledgementIsCommittedDuringTheNextCallOfItsKey`.
- **Elsewhere:** Native ordered consumers keep their tasks; `SlowCallMonitor` commits for them after 1 s.
- **Cost:** One more pass of the event loop for each message.
