# The position of a Remoting consumer

## Problem

`OffsetTracker` inferred from the order of one connection's requests whether an offset was a start, a seek, a replay or a stale report. A reconnection, a pull at a
follower, or a change through another node lost that knowledge, and with it acknowledged ranges, dead letters and seeks.

**Invariant.** An acknowledged message above the watermark is served again only after a log command has made its key's later messages unacknowledged. Apply decides
whether a commit counts and whether a client is moved, from replicated state and from facts that the request states. Losing a connection's facts can cause duplicates, or let a reset prevail over a seek.

## What the clients do (5.5.1's source)

| Fact | Where | Consequence |
|---|---|---|
| Offset queries and commits have no client id; a range query has no group either | `RemoteBrokerOffsetStore`, `MQClientAPIImpl` | The connection must supply the identity |
| A push consumer drops its buffer at `PULL_OFFSET_MOVED`, and then queries again | `DefaultMQPushConsumerImpl.pullMessage` | Its query confirms a change |
| A lite-pull consumer only changes its pull offset | `PullTaskImpl.run` | It still commits the offsets of its buffer: the *stale offsets* |
| `seek` sends `minOffset`, then `maxOffset`, refuses an offset outside them, and clears its buffer | `DefaultLitePullConsumerImpl.seek` | The node sees a seek only as a pull that follows a range query and continues no response |
| A lite-pull report (request 307) queries and stores the group's offset in each assigned queue that has none in memory | `consumerRunningInfo`, `readOffset` | The client then commits those offsets, so the node must not ask it |

## Design

`ProgressChange` is the replicated state of one subscription in one queue, besides its progress. It exists only after an operator's change or a restore.

| Field | Meaning |
|---|---|
| `resetPosition` | The log position of the change, if it is a reset. A move replaces it with the position of the import |
| `replayEndOffset` | The queue's end at the first confirmation |
| `skips` | The offsets that an operator has dead-lettered since the last reset |
| `clients`, at most 4 | Each client that was moved or has confirmed, with its request's sequence and its stale offsets |
| `earlierStaleOffsets` | The stale offsets of replays that a further change has interrupted |

`RecentSeek` is replicated beside it, from a lite-pull seek until two different reports have followed. The first can be an offset that the application committed before the seek, so it says nothing about the buffer.
A move adds the seek's offset to the stale offsets. Before, only the connection knew the seek, and after a reconnection a prefetched message's commit could skip a reset's replay
(`SelfAssignmentTest#messageThatASeekHasPrefetchedSkipsNoReplayAfterAReconnection`). Assuming offset 0 on each new connection needs no state, but would ignore the replay's commits in every idle queue after a failover.

`QueuePosition` is the table, as a pure class. A pull that does not continue its connection's previous response sends `RESOLVE_PULL`, and so does one that has ranges ahead, follows a refused
commit, or comes after 5 s without a pull. The leader answers after a confirmation by a majority, and proposes a command only if the table changes the state. `ReadCursor` caches only the answer "nothing to omit".

A client is *current* if it has confirmed the change or there is none, *moved* if it was told and has not followed, and otherwise *behind*.

| State | Event | Effect | Next |
|---|---|---|---|
| Any | Start: a push consumer's offset query, or another's use of one | | Current |
| Any that is served | Push pull, or a pull at the offset of a response, at or above the watermark | Omits the ranges | Same |
| Any that is served | Any other pull below the ranges' end | Drops the ranges except `skips`, before the response. Only a lite-pull seek gets `skips` | Same |
| Current | Commit | Raises the watermark and keeps the ranges. A pull consumer's lower one rewinds, and keeps `skips` | Current |
| Current | Pull consumer's commit of a stale offset | None. Any other commit ends the stale offsets | Current |
| Behind or moved | Lite-pull seek below the watermark, with a range query after `resetPosition`, unless it is the third in a row | Served | Current |
| Behind | A connection's first pull, as a seek or below a confirmed change's watermark | Served | Current |
| Behind | Pull after a refused commit; below the watermark, a push or lite pull, one at a queried offset, or one that continues a response on a connection that has committed | `PULL_OFFSET_MOVED` | Moved |
| Behind | Any other pull | Served: it may be a tool's | Behind |
| Behind | Pull consumer's commit at or above a watermark that has reached `replayEndOffset`, or a synchronous lower one after a confirmation | Stored | Current |
| Behind or moved | Any other commit | Refused | Same |
| Moved | Lite pull at the watermark; a later pull on the move's connection (for push, at the watermark) | Served | Current, with stale offsets |
| Moved | Any other pull | `PULL_OFFSET_MOVED` again | Moved |

| Meets | What happens | Test |
|---|---|---|
| Failover, restart | The state is in the checkpoint section `progress-changes` | `SelfAssignmentTest#moveAndStaleOffsetsSurviveRestartsAndConnections` |
| Another node | It asks the leader | `OffsetSequenceTest#litePullConsumerFollowsAResetAcrossNodes`, `#pushConsumerOmitsAcknowledgedRangesAfterACommitAndAtAnotherNode` |
| Split, move | The state is copied. A range query at another broker group counts as earlier than any reset | `#deadLetterIsOmittedAfterASplitAndAMove` |
| Restore, merge | A change without a position or skips | `RestoreTest` |
| Deleted topic | The state goes with the subscription; offset bases recognize old offsets | `StoredOffsetTest` |
| Native members, or another holder's lock | The pull is answered, but changes nothing | |
| A broadcast consumer | It is not resolved, also before its heartbeat | `#reconnectedBroadcastConsumerIgnoresItsGroupsFormerSubscription` |
| Transaction, timer | Neither has an offset before it is visible | |
| No leader | A pull that needs it is repeated; one that continues is not affected | `MajorityLossTest` |
| Format version 3 | `LegacyCommits` keeps the old apply, and the node decides from `GET_OFFSETS`. Its confirmations count after the upgrade | `SelfAssignmentTest#confirmationOfFormatVersion3CountsAfterTheUpgrade` |

## Wrong guesses

The first design rested on reading. These parts did not survive.

| Guess | Why not |
|---|---|
| Ask the client's report for its stale offsets and its class | The report has side effects; see above |
| Every pull of a client that is behind is moved | A tool that never commits could not read in a group that was ever reset |
| Every pull consumer drops the ranges | A reset of one key, or a redelivery, would replay all keys |
| Only a current client drops them | One that is behind would replay part of a key without a command |
| Remove `skips` below the watermark | A commit just below a dead letter passes it. The client repeats that commit, which would rewind to the dead letter |
| Delete the 5-minute exception without a replacement | A consumer with its own offsets would be moved at each start, forever. `replayEndOffset` replaces it: an offset above it skips no replay |
| A change number in each delivery stream | Not needed: a refused commit makes the next pull ask |

`QueuePositionModelTest` runs models of the three clients against the table, with lost responses, reconnections and reordered commits. It found two faults that the old code had too:
a seek backward just before a reset let a prefetched message's commit skip the replay, and a consumer that was behind replayed part of a key until it was moved. 50,000 seeds of each workload then passed.

`StockConsumerScenarioTest` runs the production adapter in the simulator, behind an `EmbeddedChannel`, so no service had to give up `RemotingRequest`. Its `StockConsumer` models the three clients on the wire,
through killed nodes and consumers, native consumers, resets, dead letters, splits and moves, and at format version 3. One of its first 450 runs failed: a dead letter between
`DefaultMQPullConsumer`'s query and its pull raised the watermark, and the pull replayed part of a key. That pull is now moved.

A `DefaultMQPullConsumer` that had reconnected since its last report replayed part of a key until its next commit was refused, and its requests were thought to equal a tool's. They do, but its memory does not:
request 221 returns its offset table without side effects (`MQClientInstance.getConsumerStatus`, in 4.9.8 and 5.5.1). If a pull below the watermark is to be served on a connection without a commit, the node now asks,
for up to 1 s. An offset below the watermark counts as a commit. `PullConsumerScenarioTest#reconnectedConsumerFollowsAResetBeforeItsFirstReport` failed without that.

## Cost

One round trip to the leader for a connection's first pull of a queue, for each seek, and for each pull before the end of the ranges. One command for each move, each confirmation, and each lite-pull seek below the queue's end.
Below format version 4, a reset through the consumer's own node now prevails over a running consumer's seek, as all other changes did.

## Remaining work

- The count of repeated seeks comes from the connection.
- A pull consumer that is behind, keeps its offsets outside the client's offset store, and has not committed on its connection is [served as a tool is](bugs/remoting-pull-consumer-without-store-replays.md). Nothing in the client distinguishes it from one.
- Two changes within one report interval join their stale offsets. A pull consumer's commits are then ignored until its replay has passed them all.
- `ClientOffsets` still holds starts, moves of broadcast consumers, of earlier epochs and of format version 3, and the mark of a refused commit. The pause of a replay keeps its 20 s limit. The table replaces neither, so neither can be deleted.
- The [VIP channel](bugs/outside-remoting-vip-channel-fails.md) needs an identity for its second connection.
- The simulated consumers take no locks, do not rebalance or seek, and run only in their scenario, not in `bin/simulate`.
- A native consumer that closes while its queue moves can lose its last commit, which repeats messages. With a close up to 1 s after the last call, 4 of 60 seeds of
  `pushConsumerOmitsWhatANativeConsumerHasAcknowledgedDuringAMove` did, so that test waits for the commit.
