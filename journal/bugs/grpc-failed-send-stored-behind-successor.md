# A failed gRPC send was stored behind its key's next message

- **Found by:** An independent model that tested stock clients.
- **Reported as:** `stock-grpc-failed-send-stored-behind-successor`.
- **Symptom:** With stable addresses and a partition of 1.5 s, a FIFO consumer received 1, 2, 1, 3 for 22 of 60 keys.
- **Cause:** A gRPC send had no order scope, so it was refused only behind a send that began a whole timeout later. The proxy ends a call earlier than that.
- **Fix:** A send with a message group has the order scope of its client, topic and key, as a [Remoting send](remoting-delayed-send-stored-late.md) has. Behind a later one from another connection, it is stored only if the client answers a ping and the call has not ended. That also covers the languages whose born time can precede the call, because a false suspicion costs only the ping.
- **Tests:** `AbandonedGrpcSendScenarioTest`. Two of its cases failed without the fix, among them seeded abandonments.
- **Cost:** Keyed sends of those languages have 32 more bytes of log. Concurrent sends of one key through different nodes can cost a ping and a second commit, which was not measured.
