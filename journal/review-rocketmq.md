# Review of the RocketMQ adapter

A model that wrote none of this code did the reading. A candidate counts as confirmed only if a test showed it.

## Faults that the first fixes left open

[rocketmq-adapter-faults.md](rocketmq-adapter-faults.md) describes those fixes.

### A forwarded batch that outlives its client's timeout

A batch that waited in the network or in the leader could be stored behind the client's retry through another node.

| Option | Verdict |
|---|---|
| A wall-clock deadline | A node whose clock is 3 s behind could forward nothing |
| A deadline relative to the connection's start | Clock drift accumulates for days |
| Check it in apply | Needs a new command, and gains nothing: a batch that is proposed in time precedes every later one in the log, or is discarded with its term |
| Read the leader's monotonic clock, and send a deadline on that clock (chosen) | One round trip for each session every 30 s and after each failed attempt. A slow response only makes the deadline earlier |

Native producers are unchanged, because their own session fences them. A leader of release 0.1 gets plain batches. A client whose attempt has less
than 3 s, because of its `sendMsgTimeout` or an earlier attempt of the same call, is still not covered: no request states that time.

The first version of the test cut only the link to the leader, and the send succeeded through a follower's relay.

### Broadcast consumers that were stopped

The age of a queue's first message cannot tell a restarted consumer from a new one. The rule is now inverted: a consumer starts a successor at its
beginning unless it has shown that it has no offsets, by starting the older queues at their ends. A lost proof thus costs a replay, not a message.

| Option for a broker group that is new to the topic | Verdict |
|---|---|
| Replicate each client id with the layout that it last read | Exact, but it grows with every container address, and knows no consumer from before the upgrade |
| Ask the client for its running offsets | A new consumer has some as soon as its first pull returns |
| Always replay | Every new consumer would receive the added groups' whole retention |
| The oldest group passes the proof to the younger groups' leaders (chosen) | No replicated state. The first pull waits 3 s |

`StoppedBroadcastTest` later failed once on two contended cores, with 19 of 40 messages. That run left no trace of its requests. Each of these causes
gives that symptom, and the tests failed before their fixes:

| Cause | Fix | Test |
|---|---|---|
| The proof was sent 1 s after any first pull, even if the consumer had pulled no old queue yet | The second starts at the first pull of one of the oldest queues | `BroadcastSequenceTest`, together with the next two |
| A moved queue that was sealed again counted as one of the topic's original queues | A queue is a successor if any range is older, or if it is newer than the topic's version | The same |
| After a move and a split, starting the moved queues at their ends proved that the consumer was new | The local proof also needs that of the older group | The same |
| A push consumer keeps the end that it was told when it reconnects, or when the leader changes, and the new connection knew no query | The node asks the client in which queues it has offsets | `StoppedBroadcastTest.pushConsumerSkipsNothingIfItReconnects...` |

A push consumer with `CONSUME_FROM_TIMESTAMP` searches instead of asking for the end, and now gets the same correction (`pushConsumerThatStartsAtATimeSkipsNothingAcrossASplit`).
That test fails only if the table's last fix is removed too, because asking the client also corrects this case.

### `KEYS`

Scanning whenever the index finds nothing would make every search for an absent key read the whole topic, and would still miss a message if the
key also is an order key. Apply instead notes each topic that receives a `KEYS` other than the order key. That reads one more header field of each
record, and the property names of a record that has any; the cost was not measured. Searches no longer sample, except in topics that predate format
version 2, whose earlier messages were not tracked and can still be missed.

## Pass 1

Read: the packages `producer`, `consumer`, `session` and `cluster` of `rocketmq` except `PullBalancer` and small records, its message conversion, `GroupAdminService`, `KeySearch`,
`SelfAssignment` and `SelfAssignmentService`. Not read: `remoting` and the rest of `admin`.

| Candidate | Result | Test |
|---|---|---|
| `dead-letter list --topic` omits a RocketMQ consumer's letters, and `--republish` refuses them | Confirmed. The topic and the attempts now come from RocketMQ's properties | `SharedTopicTest.deadLetterOfARocketMqConsumer...` |
| A copy of such a letter keeps its reconsume count, so its next failure dead-letters it again | By reading; copies now start at 0 | The same, for `--republish` |
| A group that started while one broker group was down skips that group's later messages | Not so, with stock clients on six nodes | `MajorityLossTest.consumerGroupThatStarted...` |
| Redelivery reaches no RocketMQ consumer | Not so, with stock clients on six nodes | `SharedTopicTest.deadLetterIsRedelivered...` |
| A cached tail that is dropped and followed again accepts entries of its earlier stream position | Not so, by reading: only the entry that contains its end is accepted | |

The pass found no lost message.

## The native consumer and dead letters, again

Read: `Dispatcher`, `HandlerPool`, `HandlerTask`, `SlowCallMonitor`, `Refetcher`, `OwnedQueue`, `MessageBuffer`, `StoppingGrants`, `FailureHandler` and the dead-letter classes. Membership,
handovers and `OutputFlusher` were not read. It found no lost message, and no candidate besides the two above.

## Changed tests

`InspectionAuthorizationTest.forgedDeadLetterIsNotRepublished` is as strict as before: its id is well formed, was never issued, and must still give `MESSAGE_NOT_FOUND`.
