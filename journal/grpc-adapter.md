# The gRPC adapter

Only Java services could use the broker. The gRPC API keeps consumption state in the server, which the core does not have: it gives whole queues to members.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where invisible messages are kept | Replicated state for each message; a native member in the node | The member. Leases, order across splits, progress with gaps and failover already exist there. The other costs two log records for each delivery. In exchange, a node's failure ends invisibility early |
| How the member hands messages out | A polling interface in the client; a blocked handler call for each message | Blocked virtual threads, started only while under 64 messages wait. `DeferredCall` checks the lease when a client takes the message |
| The port | A fifth port; the first byte on the RocketMQ port | The byte. Local clusters allot four ports to a node, and the node's TLS and connection limits apply unchanged. grpc-java gets accepted channels through an in-process listener |
| Routes | Leaders' addresses; rotations of the client's own addresses | Rotations. A client refreshes routes only every 30 s, and they also work behind a load balancer |
| A member for each | Consumer group; consumer group and topic | Topic, because one topic's backlog would fill a shared prefetch buffer while a simple consumer polls another. Retries use the Remoting form, and are passed between a node's members |
| Settings | An internal topic; metadata | Attributes of the retry topic in the metadata. Messages that never expire would block the removal of a broker group |

Only the chosen options were built.

## Client behavior that endangers a promise

Read from the Node.js client 1.0.8 and the Java client's main branch, since the sources of 5.2.2 were not available.

| Behavior | Handling | Test |
|---|---|---|
| Every failed send is repeated with the same id | The leader checks the call's deadline, and a cancelled call is not transmitted, so a copy does not follow a later message. Copies are not removed | `GrpcFailoverTest`, with one attempt |
| Languages hash a message group differently | The server routes by key | `GrpcFailoverTest`, with three protocols |
| Routes are cached for 30 s, and not refreshed after an error | Each endpoint has all addresses | `GrpcFailoverTest.rollingRestartFailsNoSendAndDuplicatesNoMessage` |
| Transactions and timers allow no message group | `__SHARDINGKEY` as a user property | `OrderFlowTest` |
| A FIFO consumer finishes its batch after its handles have expired | One message of a key is outstanding, and a push consumer is not put into FIFO mode | `ReceiptScenarioTest.fifoGroupGetsAKeysNextMessageOnlyAfterTheAcknowledgement`, `GrpcFailoverTest.unacknowledgedMessageStillBlocksItsKeyAfterItsNodeDies` |
| A FIFO consumer dead-letters after `max_attempts`. Node.js ignores a policy with a list of delays, and on RocketMQ's proxy never repeated a failed message | No limit by default, and an exponential policy for Node.js | `OrderFlowTest.nodeClientRunsTheOrderFlow` |
| A lost response leaves a push consumer's messages invisible | A repeated `attempt_id` releases them | `GrpcRequestLimitsTest.repeatedAttemptIdGetsTheMessagesOfItsLostResponse` |
| A wrong digest dead-letters a message, and CRC32 formats differ | MD5 | `OrderFlowTest`, with both clients |
| `MULTIPLE_RESULTS` counts as success | Never returned | None |
| Dead-lettering is repeated until it succeeds | An invalid handle succeeds | None |
| There are no producer groups, and an unknown state gets no reply | One producer group for each topic; checks repeat | `OrderFlowTest` |

## Failures and wrong guesses

- With the usual 4 s lease, a paused leader that also ran members made timers 5.04 to 5.13 s late: an election, and then a full lease. Members in nodes now have 2.5 s, and four rounds of kills and pauses pass.
- A test assumed that a client uses its first address. It had used another, probably because the first node was still loading the adapter. That loading has also moved off the event loop.
- RocketMQ's proxy relayed no check for a `MIXED` topic, so the order flow has a separate topic for transactions there. Raising `transactionCheckMax` did not help.
- The proxy cannot use Remoting's binary headers, because the pop request's code exceeds their 16 bits.
- The Java client waits for its long polls when it closes, which took the generator minutes on RocketMQ. It now closes consumers in the background.
