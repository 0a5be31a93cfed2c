# A split delays the new queue's timers for Remoting consumers

- **Found by:** `STOCK_CLIENTS=rocketmq benchmarks/growth add-group`, in both runs.
- **Symptom:** At 500 messages/s, 226 and 23 timers were late, and the longest deliveries took 32.5 and 15.2 s. Native and gRPC consumers had none.
- **Cause:** A rebalance or `topic alter --queues` splits a queue, and the child gets its keys at once. A Remoting consumer learns of the child only at its
  next route query, every 30 s. A move alone delays nothing.
- **Fix:** Routes announce the child before the split. One case remains, at the end of this file.
- **Tests:** `SplitTimerTest`, with both client versions and all kinds of consumer, and the controller's `SplitDelayTest`.

## Measurements before the fix

Push consumers of client 5.5.1 had default settings and one consumer group each, and started 3 or 7 s apart. A timer fell due every 0.1 s, and each consumer got
all 330. The machine was busy. Each row is one run, and a cell has one figure for each consumer, in seconds. Times count from the operation's return.

| Operation | `NAMESRV_ADDR` | Route has the child | Child's first message | Largest delay in the child | In all other queues |
|---|---|---|---|---|---|
| A rebalance to a second group, which split one of three queues and moved another | The routes' address | 4.1, 12.6, 20.0 | 5.1, 13.5, 21.0 | 3.7, 12.1, 19.6 | 0.2 |
| From one queue to two | The routes' addresses | 9.0, 16.5, 23.2 | 10.0, 17.5, 24.3 | 8.7, 16.2, 23.0 | 0.1 |
| The same run | `localhost` | 13.2, 19.9, 26.7 | 14.8, 22.1, 42.1 | 13.5, 20.8, 40.8 | 0.1 |

With `localhost`, the consumer also [waits for its periodic rebalance](remoting-new-queues-wait-for-rebalance.md).

## What the client does (5.5.1's source)

| Fact | Where |
|---|---|
| A running push consumer queries a route only periodically, or if it has no address for a broker. No request of a server causes a query | `MQClientInstance`, `PullAPIWrapper`, `ClientRemotingProcessor` |
| `NOTIFY_CONSUMER_IDS_CHANGED` starts a rebalance, from the cached route. The server assigns queues only if the application turns `clientRebalance` off | `RebalancePushImpl.clientRebalance` |
| Consumers use a route's `readQueueNums`, and producers its `writeQueueNums` | `MQClientInstance` |
| A queue is not started if its offset query fails with another error than "not found", or if its lock is refused. The next rebalance tries again | `RemoteBrokerOffsetStore.readOffset`, `RebalanceImpl` |

## Design: announce the child before the split

A node cannot make a client query its route. **Invariant:** a queue of a topic with Remoting consumers gets keys only after routes have listed it for `split-delay`, and no consumer has an offset in it before.

1. Each node reports its consumers' topics to its replica, and a group's leader names them when it reserves memory for a split. Other topics are split at once, without a further command.
2. `SplitAnnouncer` stores the future queue numbers as a topic attribute, which routes add to `readQueueNums` only. A rebalance announces all its splits in one command, and keeps its plan.
3. `topic alter` gets `OVERLOADED` during the delay, and the client repeats it. An interrupted command therefore splits nothing later, and its announcement expires.
4. `RebalanceScheduler` notifies the consumers when it sees the split. This also ends the wait with `localhost`.

| Request for an announced queue | Answer | Why |
|---|---|---|
| Offset query of 5.5.1, range query, push pull | An error | An empty response would make a broadcast consumer store offset 0, and repeat the child's history |
| Offset query of an older consumer with a subscription | Success, with offset -2 | It takes any error for "no offset". `computePullFromWhere` takes -2 for a failure, and the next rebalance removes it |
| Offset query of any other older client | The connection is closed, as for all its failed queries | With `assign`, it would keep -2 forever. "No offset" followed by a range query after the split would skip messages |
| Lock | Not granted | |
| Any other pull | No new message | Tools read all queues of a route |

The design had overlooked that members get the new route up to 30 s apart. With two members and from two queues to four, the second gives up queue 1 while the first still reads only queue 0. That gap existed before, and
announcing only moves it. Nodes therefore refuse the member list from the announcement until the split, and a member then keeps its queues.
`SplitTimerTest` then still failed once in four runs, with a queue that no member read. The inferred cause is that the master's cached metadata was up to 1 s older than the route. A query of a list with several members now refreshes it from the node's replica.

| Meets | Result | Test |
|---|---|---|
| A new leader of the controller, a restore, a promotion | The attribute is replicated, and the delay starts again | `SplitDelayTest`, for a restart |
| A higher count, another topic's split | The delay starts again; it is independent | `SplitDelayTest` |
| The topic's deletion | The attribute goes with it | `SplitDelayTest` |
| A move | A delayed `topic alter` cancels it only at its first and last attempts | None |
| Attributes beyond their size limit | The split waits, is not announced, and logs a warning | None |
| A transaction, a timer, a full disk | The announcement changes no queue | |
| Mixed versions | Splits need format version 4. A client of 0.3.0 times out, and must repeat the command | None |
| gRPC and native clients | Their metadata and routes have no announced queue | |

Tests that need a split in the middle of a backlog set the delay to 0, which is also the case of a consumer whose `pollNameServerInterval` exceeds it.

| Alternative | Why not |
|---|---|
| Cut only between existing queues | It avoids some splits, but not those of `topic alter --queues`, or of a topic with one queue for each group |
| Always list spare queue numbers | The members divide the queues by count, so empty ones unbalance them |
| Serve the child's keys through the parent until the consumer finds the child | In a group whose members have different routes, two members would then have one key |

## What remains

- If a member joins or leaves during the delay, or in the 3 s before it, the group must rebalance, with whatever routes its members have. A queue can then lack a member until the split.
  `SplitTimerTest#timersAreOnTimeIfAMemberJoinsDuringTheDelay` is expected to fail. The member list names no topic and the node does not know a member's route, so it cannot compensate.
- A consumer whose route query fails, or whose `pollNameServerInterval` exceeds the delay, finds a child only at its next query. `SplitTimerTest#timersAreOnTimeIfAMemberMissesTheDelay` is expected to fail.
- An independent run with default settings had timers at most 4 s late, instead of 18 to 25 s. On saturated cores, an orderly consumer once locked a child 4 s after its split and pulled it 2.4 s later, so 7 timers were up to 6.6 s late. That was not examined, and has no test.
- By reading: a reset or a lock's release lifts the refusal only on the node that saw it, so in a topic on several brokers that queue can wait for the split.
