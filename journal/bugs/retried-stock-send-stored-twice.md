# A stock client's retry was stored twice (partly fixed)

- **Found by:** an independent model that checked client histories against the promises. It saw 293 copies, 23 of them transactions.
- **Cause:** attempts reach a broker group through different nodes and producer sessions, and had no common identity.
- **Fix:** the adapter attaches a 128-bit hash of the topic, id, properties and body. From format version 3, apply keeps the latest 131,072 of them,
  and answers a match with the first result. The hash also routes a message without a key. This covers gRPC sends
  [except those of Node.js](grpc-distinct-sends-deduplicated.md), and Remoting half messages:
  `sendMessageInTransaction` adds `__transactionId__` to an object once it has been acknowledged, which distinguishes its next send from a retry.
- **Open:** other Remoting messages. `MessageClientIDSetter.setUniqID` keeps the id of a reused object, so "acknowledged, node dies, sent again" and
  "node dies, retried" produce the same requests. Both are stored. An acknowledgement report as for half messages would still leave the
  acknowledgement that is lost in transit. It was not built: every plain send would wait for another round trip, and the
  [window of that report](remoting-calls-share-transaction.md) would lose sends of a reused object. A send-back that times out and its fallback send also still store two retries.
- **Limit:** a half message that is repeated after 3.5 s, or after its decision, opens its own transaction. Otherwise a check of the first attempt
  could roll back a local transaction that has only just begun. So does one whose first attempt
  [may have been acknowledged](remoting-calls-share-transaction.md).
- **Wrong guess:** the first version kept the queue that the client chose for a half message without a key, and its test found one copy in each broker
  group.
- **Test:** `SendAttemptTest`, and `RepeatedSendTest` of both protocols. `attemptsOfAPlainMessageAreStoredOnce` and
  `retryJoinsATransactionWhoseAcknowledgementIsLostInTransit` are expected to fail, and so is `attemptsOfANodeJsProducerAreStoredOnce` in `grpc-tests`.
- **Cost:** a frame, a command, up to 50 bytes of log for each forwarded message, and one SHA-256 of each identified message. A full table takes 6 MiB
  of a checkpoint and about 10 MiB of heap outside the budget's accounts. An identified send without a key waits up to 4 s for a failing group before
  the node avoids that group. Throughput was not measured.
- **Narrowed in 0.4.0:** [attempts are related in apply](../send-attempts.md). A half message that is never acknowledged is rolled back, whatever its client, age or group, which replaces the limit of 3.5 s for Remoting.
- **Proof for Remoting** (apache/rocketmq 0f3e45a16f): `DefaultMQProducerImpl.sendKernelImpl` builds every attempt. It calls `MessageClientIDSetter.setUniqID`, which keeps an existing
  key, and takes a new born time and request id. The loop variable `times` and the `invokeID` of `sendDefaultImpl` are not in the request. History 1: node X stores and acknowledges an
  attempt, the connection breaks before the client reads that, and the client retries at Y. History 2: the client reads it, the connection breaks before any probe is answered, and the
  application sends the same object, at Y. All nodes see the same bytes. The first needs one message and the second two, so whoever stores one loses an acknowledged send.
  A half message differs only in that `sendMessageInTransaction` then adds `__transactionId__`; two threads with one object or key still give history 2.
- **Proof for Node.js** (apache/rocketmq-clients 4dc481dc): `MessageIdFactory.create` uses the MAC address, the process id, the second and a static counter, and `ClientId.create` the host,
  the process id, a static counter and the millisecond. Each worker thread has its own statics, so two workers that start together give history 2.
- **Not built:** the plain message whose node dies *before* it acknowledges could be withdrawn as a half message is, but only if it stayed invisible until a second commit.
  That doubles the latency of every send, and still leaves history 1.
