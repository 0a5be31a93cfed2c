# Remoting clients across splits and moves

**Invariant.** A client's (topic, broker name, queue id, offset) names the same message for as long as the topic exists. A client's offset in a queue
covers another queue's keys only below the offset at which it last read them unfiltered.

## Names

| Option | Result |
|---|---|
| The broker is the owning group | A move changes the route, which reorders selectors and orphans local offsets |
| The broker is the shard | Dividing a shard renames whole queues |
| The broker is the shard's root | Built first, in the metadata. A small topic that grows joins another root, is renamed, and frees numbers for reuse. New topics never get a name in an added group |
| **The group that created the queue's lineage** (`homeGroupId`) | Chosen. Nothing is ever renamed, and an upgraded cluster keeps its names |

In every option with stable names, one broker's queues end up in several groups, and a client has one master for each name. So forwarding is permanent, not
a step of a move: `OwnerRequests` sends each request to the owner and repeats it after a handover, and each node has a `PullCache` for each group.
The owners' nodes are slaves in the route, with ids from 100 × (group + 1), to which `PullBalancer` sends busy push consumers.

Two brokers share a master after a group's removal. Java clients state `bname` from 4.9.5 (checked in the sources of 4.9.4, 4.9.5, 4.9.8 and 5.5.1). Nothing else in a request
tells the two apart, so a request without it is refused if [a route of any age](bugs/remoting-old-client-reads-other-brokers-queue.md) makes it ambiguous. Merging the names for such clients was rejected: members of different versions would disagree on the queues.

A send-back has only a log position. Record ids leave no bits for the group, so the node tries each owner and compares the unique key. If none matches,
the client sends the copy itself. A transaction's `queueOffset` now always names its group, because the decision can go to another group's node.

## Offset bases

A base was per group and topic name, so a move would have changed every offset. `QueueAncestries` stores the epochs of an imported queue, and children copy them.
A recreated topic can put a name into any group, which does not know the old queue's end, so from format version 4 its base comes from the clock.

## Splits

Routes [announce](bugs/remoting-timers-late-after-rebalance.md#design-announce-the-child-before-the-split) a child before it has keys.

| Consumer | Rule | Why not otherwise |
|---|---|---|
| Any | A pull is served for one hash range. Fetches name it, a tail is verified after it joins the stream, and a split ends a waiting pull | A filtered response that counted as unfiltered would skip a child's messages |
| Clustering | `ServedOffsets` knows the unfiltered run of a connection. A commit within it is sent for each child first, and counts if the child's watermark has reached the run's start, and the client [has not adopted the offset](bugs/remoting-regained-parent-skips-child.md) | Only the connector knows where filtering began. Without the state, the children repeat messages |
| Orderly | The commit that ends the run lifts the children's fence | The broker's own rule waits until the parent's whole backlog is consumed |
| Broadcast | The parent passes no offset below the split until all children are started. A child starts at min(parent's offset, split offset), once the parent's buffer is below that | Offset 0 replays the whole retention. The parent's offset without the wait skips messages after a restart. A replicated low-water mark needs a command and a write to another group |

## Interactions

| With | Behavior | Test |
|---|---|---|
| A move | Names, bases, locks, ids and open transactions stay | `ShardMoveTest`, `MovedMessageTest`, `OffsetSequenceTest` |
| An outage of the home group | [Moved queues keep working](bugs/remoting-home-group-outage-stops-moved-queues.md) | `HomeGroupOutageTest` |
| A failover or reconnection | Fences and ancestry are replicated. Served offsets are lost, which repeats messages | `OffsetSequenceTest` (reconnected members) |
| A reset | An inherited commit needs the same confirmation as any other | `KeyLeaseTest`, `OffsetSequenceTest` |
| A backlog at each step | No kind of consumer skips a message, and orderly ones keep each key's order | `GrowthLoadTest` |
| An open transaction, a timer | They enter the key's one queue | `OffsetSequenceTest`, `StoppedBroadcastTest` |
| A topic's deletion | Every group raises the name's base, and again at a creation unless the name is certainly new | `ShardMoveTest`, `RecreatedTopicTest` |
| A restore | Later restores extend an imported queue's epochs | `OffsetEpochTableTest` |
| Format version 3 | No range, ancestry or inherited commit is sent | |
| gRPC clients | Their node is a native member, and receipts name native ids. A receipt stays valid under the key lease of its call (`KeyLeaseHolder`). At first it ended with the assignment, so each split, move or rebalance answered acknowledgements with code 40013 | `ReceiptScenarioTest` |

## What remains, in order

1. The redirect to another group's followers has no test.
2. A pull below a split offset reads only as many offsets as it wants messages, so a narrow child's backlog takes more pulls.
3. All sends to a broker pass its master, wherever its queues are. A master for each client host among the owners would spread them.
4. Sealed queues still appear in `LocalTopic`, `WithheldQueues`, `PullService.computeWait` and `SharedFilters`, for as long as a cluster has unconverted ones. `MARK_NEW_CONSUMER` and `CHECK_NEW_CONSUMER` serve only nodes of 0.3.
5. `LocalQueue` and `LocalTopic` are no longer local, and should be renamed.

## Replaced tests

| In `OffsetSequenceTest` | Now |
|---|---|
| Two of an open transaction in a successor | `openTransactionStopsAChildOnlyAtItsKey` |
| `selectorKeepsItsQueueWhileProducersHaveDifferentRoutes` | `ShardMoveTest` for moves. No design keeps selectors across a changed count |
| `memberLearnsOfAResetOnlyOnce…`, both `replayOfAPredecessorWaits…`, `…RegainsAResetSuccessor` | `memberOfAChildReplaysItsInheritedMessagesAfterAReset`, since a key's replay has one queue and one lock |
| `litePullOfAReplacedQueueEndsEarly`, `pullsBehindASkippedMessageEndEarlyAfterASplit` | `waitingPullEndsAtASplit`, `pullBehindASiblingsMessageEndsEarly`. The broadcast case is gone, and so is the test of a sealed queue's short wait |
| `resetOfAPredecessorWaitsForANativeCall…` | `replayAfterASplitFollowsTheNativeCallOfItsKey`, which asserts that the replay waits, and no longer that the request does |
| The others about successors | The same assertions on a child |

`BroadcastSequenceTest`, `StoppedBroadcastTest`, `SubscriptionChangeTest` and `SharedTopicTest` changed only in their queue counts and numbers, and in waits for sealed queues.
Tests of offset bases no longer expect 10,000,000.
