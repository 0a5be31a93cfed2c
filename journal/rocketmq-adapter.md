# Serving RocketMQ clients

Stock RocketMQ clients assign queues themselves, pull each queue separately, decide transactions one-way, and have no
sequence numbers. The adapter has to keep the four promises for them without a second copy of any broker logic.
[docs/rocketmq-compatibility.md](../docs/developers/rocketmq.md) describes the result. Client behavior was read from the
sources at the tags `rocketmq-all-5.5.1` and `rocketmq-all-4.9.8`.

## Design

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| Where requests run | Handlers on the replica thread; a gateway on an embedded native client | The gateway. Forwarding, batching, sessions and rerouting after a split come from that client, and the replica thread parses no JSON. It costs one loopback hop |
| Consumer state | A native membership for each client; offsets and locks without one | The second, because clients choose their queues. Both use the same subscriptions, so retention, lag and resets have one implementation |
| Long polls | A waiting fetch in the broker; notifications followed by fetches; one stream into a cache | The stream. A message is converted once for all groups, and a waiting pull costs the replica thread nothing |
| Lock leases | One for each holder; one for each queue | For each queue: an unlock is one-way, and a lost one would block its queue for as long as the holder renews others |
| Compressed bodies | Stored as sent; restored on arrival | Restored. That costs disk space, but native consumers can read them, and a damaged one is refused |
| Filter language | RocketMQ's own module; Artemis' JMS selectors | Artemis at first; now [a parser of our own](sql-filters.md) |
| Where native SQL filters run | The replica thread; the client | The client, since a filter reads and allocates for every message |
| Selectors across a split | Keep the first layout's queues in the route; list the current ones | The current ones. Sealed queues leave the metadata when they are finished, so the first choice would only postpone the change of mapping |

## Client behavior that endangers a promise

| Id | Behavior | Response | Test |
|---|---|---|---|
| R1 | Three failure codes return from `send` without an exception | They are never sent | `MajorityLossTest` |
| R2 | A retry keeps its `UNIQ_KEY`, but so does a reused `Message` | No deduplication: the same message sent twice on purpose cannot be told from a retry. An unknown outcome instead gets a code that clients do not retry, which leaves only the copy after a node's death | `ProducerScenarioTest.reusedMessageObjectIsStoredEachTime` |
| R3 | A timed-out send can be stored after its successor | Arrival order through one session, and an answer before the client's timeout. [An old send is refused](rocketmq-adapter-faults.md) | `RequestSequenceTest.everyNodeStoresPipelinedSendsInArrivalOrder` |
| R4 | A thread pool reorders asynchronous sends | Order is defined from arrival | The same |
| R5 | A broker without a master leaves the queue list | Routes always name one | `MajorityLossTest` |
| R6 | Routes are up to 30 s old | Every node forwards | `RequestSequenceTest`, `LeaderFailureTest` |
| R7 | A disconnected consumer uses its lock for 30 s | Replicated locks of 33 s | `SelfAssignmentTest`, `RequestSequenceTest.lockOutlivesItsConnectionAndGuardsTheOffset` |
| R8 | Offset commits carry no client id | The connection's id is used, and only a lock's holder commits. Pulls are not restricted: a client handles nothing without its lock, and tools pull too | The same |
| R9 | 4.9.8 takes any error of an offset query for "no offset" | A subscribed consumer gets the offset -2 instead, and any other connection is closed. A new group's first pull commits its start | `MajorityLossTest`, `RequestSequenceTest.newGroupOfALongQueueKeepsTheOffsetOfItsFirstPull` |
| R10 | Clients adopt any next offset, and drop what follows an undecodable message | Only a confirmed leader declares an offset invalid. Bodies and properties are always decodable | `PullConsumerScenarioTest`, `RequestSequenceTest.onlyValidCompressedBodiesAreStored`, `SharedTopicTest` |
| R11 | A consumer that is missing from a member list drops its queues | It gets an error until its heartbeat arrives | `RequestSequenceTest.memberListIsAnErrorUntilTheCallerIsInIt` |
| R12 | An orderly consumer that gives up sends the message to its retry topic | It is dead-lettered | `PushConsumerScenarioTest.orderlyConsumerDeadLettersAfterItsLastAttempt` |
| R13 | Transactional sends rotate over all queues | Routing by `__SHARDINGKEY`; the transaction id names the group | `TransactionScenarioTest.shardingKeyOrdersTransactionsAndTheSendsBehindThem` |
| R14 | A decision can be lost, and the key's next message arrive first | The broker's key FIFO | The same |
| R15 | Clients drop checks beyond a queue of 2,000 | At most 128 are outstanding, and none counts toward a limit | `RequestSequenceTest.unansweredChecksAreLimitedAndTheFirstDecisionIsFinal` |
| R16 | RocketMQ rounds due times down | Milliseconds are kept | `DueTimesTest`, `ProducerScenarioTest.delayedMessagesAreNotEarly` |

## Wrong guesses

- An orderly 4.9.8 consumer reports one failure fewer than 5.5.1 when it gives up. The rule of the 5.x broker would have
  retried its message out of order, so the limit depends on the client's version.
- Resets were first kept in the adapter, where a running client's commits would overwrite a reset made with the native CLI. The
  broker then ignored commits until one equalled the new offset. A test failed because a commit from *before* the reset had that
  value. A consumer now confirms the reset explicitly.
- A queue entered the cache when a pull found its end. The profile of a busy queue showed no cached pull at all, because that never
  happens there. It now enters when a read reaches the end that the leader reported.
- A Spring scenario took 41 s instead of 18 s. The client had skipped the heartbeat that declares its filter's new version.
  Applying the older filter could skip messages, so the manual recommends a shorter heartbeat interval.
- `searchOffset` with a message's own store time sometimes skipped it. The search assumed that a command's timestamp is not before
  its records' creation, but it is only a lower bound of the majority's time. The scan now starts 1 s earlier.

## Speed with stock clients

Each row is one run of `bin/peers series 'rocketmq plain --queues Q --rate R --warm-up W --duration 10s'` on an otherwise idle
machine: client 5.5.1, unbatched messages of 512 bytes, and three nodes with four cores each. `W` was at least 15 s, or 2 to 3 s for
the later steps of a 64-queue series. RocketMQ ran as in [peers](../docs/contributors/benchmarks.md#rocketmq-and-kafka), with its RocksDB store for 30,000 queues.

| Queues | Messages/s | Acknowledgement p99 of Pomelo, ms | Of RocketMQ, ms |
|---|---|---|---|
| 64 | 40,000 | 5.9 | 10.0 |
| 64 | 60,000 | 6.0 | 15.2 |
| 64 | 80,000 | 63.5 | 52.4 |
| 64 | 100,000 | 143.1 | Not run |
| 30,000 | 10,000 | Not run | 2.9 |
| 30,000 | 20,000 | 2.7 | Not run |
| 30,000 | 40,000 | 4.0 (9 s measured) | 30.3 |

Every run kept its rate. The checker found no violation on Pomelo; RocketMQ reordered a key's asynchronous sends (R4). With 64
queues, 60,000 messages/s is the highest step within the 20 ms limit for both. At 80,000 and 100,000 messages/s on Pomelo, the
generator's own delay before the client call had a p99 of 61 and 140 ms, so those rows do not show whether the adapter or the
generator is the limit. Runs of 10 s do not establish a sustained rate for either broker.
