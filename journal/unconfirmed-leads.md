# The unconfirmed leads of 0.3.0

A model that wrote none of the code examined each lead that would be a loss or a wrong answer. "By reading" marks what no run has shown.

## Reproduced and fixed

| Lead | Result |
|---|---|
| A late check may shorten a retried transaction's immunity | [It did](bugs/grpc-delayed-check-shortens-check-immunity.md) |
| A lite-pull consumer does not read the pending retries of another kind of consumer | The stock client subscribes to no retry topic, so the retry waits for a push consumer. But [it was no backlog, and could expire](bugs/remoting-retry-without-subscription.md) |
| A group with custom settings and `consumeEnable=false` aborts the migration | [It did](bugs/migration-aborts-at-disabled-group.md) |
| A stale `ALTER_TOPIC` may alter a recreated topic | [It did](bugs/controller-stale-deletion-deletes-new-topic.md) |
| A follower of an idle group may exceed `disk-budget` | [It did](bugs/raft-idle-catch-up-exceeds-disk-budget.md) |

## Run, without a loss or a wrong answer

| Lead | Run |
|---|---|
| Above 13,000 timers and half messages a second, no retry is recognized | The limit was that of `RecentTimers`, which ccb8d157 deleted. `StockClientScenarioTest#recallsLeaveNoCopyAt40000TimersAndHalfMessagesASecond`; real processes [reached 14,897](send-attempts.md#results-and-cost) |
| Two nodes that were restored beside a twice-promoted survivor elected no leader | [Intended](bugs/restore-promotion-prefers-backup-to-survivor.md), until the promotion that health advises. `PartialRestoreTest#nodesThatAreRestoredBesideATwicePromotedSurvivorContinueFromItsLog` |
| `flash-sale` at 500/s reported 472 late timers after 20 s without a majority | None is late after its return; see [below](#timers-after-20-s-without-a-majority) |
| A Remoting reset of over 512 queues in one group may omit successors | `OffsetSequenceTest#resetOfOver512QueuesInABrokerGroupReplaysEveryChild` |
| A tool that resets each queue by `updateConsumeOffset` may skip a waiting message | `OffsetSequenceTest#toolsCommitOfEachQueuesEndKeepsTheMessagesThatWaitForATransaction` |
| A pull at offset -1 without a stored offset starts at 0 | It does, and so skips nothing: `OffsetSequenceTest#pushConsumerOfAGroupWithoutAnOffsetSkipsNothing` |
| `dead-letter redeliver` failed after a group had moved from push to lite-pull consumers | `RedeliveryTest#litePullConsumerGetsTheDeadLetterOfAFormerPushConsumer` |
| `message find` calls a successor's waiting messages `visible` | `SplitTransactionScenarioTest#searchReportsTheWaitingMessagesAfterASplitOrMove`. Sealed queues before their conversion were not tried |
| After `add-group`, a new orderly broadcast consumer received old messages | `BroadcastHandover` went with the seals, in 3eec2911. `OffsetSequenceTest#newBroadcastConsumerStartsAChildAtItsSubscription` |
| A lite-pull consumer had a backlog of 245 messages after growth | Its cause is unknown. `GrowthLoadTest#consumersSkipAndReorderNothing` runs each kind of consumer with a backlog, and passed with client 5.5.1. In the 4.9.8 suite, its native sender timed out on the overloaded machine, so that run shows nothing |
| A standing delay may keep raising the baseline of `SendAge` | It does, since it equals a slow clock (`SendAgeTest#slowClientClockCausesNoRefusal`). Order does not rest on it: apply refuses an overtaken attempt (`RepeatedSendTest#attemptWithAShortTimeoutIsNotStoredBehindItsSuccessor`), except for [some gRPC clients](bugs/remoting-delayed-send-stored-late.md) |
| Lost retries in a migration; missing messages after a 4.9.8 failover | Not repeated. In 0.3.0, six loaded migrations with leader kills lost no retry, and all 5,846 checked sends arrived across 8 kills and pauses |

### Timers after 20 s without a majority

The first report came from a run that had not been told of the outage. `bench chaos` declares it, and fails if a timer arrives over 5 s after both its due time and the majority's return.
One run on 26f53117 added these faults to `flash-sale`, on four cores of a machine with a load average of 30 to 50.

```yaml
faults:
  gap: 25s
  order: listed
  rounds: 1
  steps:
    - {kind: kill, target: majority, duration: 20s}
    - {kind: pause, target: majority, duration: 20s}
    - {kind: partition, target: majority, duration: 20s}
```

With `--seed 1 --rate 500 --duration 4m --warm-up 30s --memory-budget 512MiB --disk-budget 1GiB`, it had no violation. Of 19,744 timer deliveries, 5,831 were late because of
the outages, by at most 22.9 s, and none exceeded that bound. The killed nodes took 3.1 s to recover.

## Obsolete

| Lead | The code that is gone |
|---|---|
| A retry's query may race with the close of its connection. Recalled timers arrived with reused objects, and during a one-way partition | `RecentTimers` and its queries, in ccb8d157. [Apply relates the attempts](send-attempts.md); see `SendHistoryTest#recallsOfOneReusedObjectCancelOnlyTheirOwnTimers`. Only the simulator has one-way partitions with recalls |
| A reset that an outage interrupts may stall healthy groups | `SubscriptionReset`, in eb0d06b1. `ResetOperationScenarioTest#resetFinishesAfterAFaultAtEachStep` |
| A node that restarts during an outage retries gRPC FIFO messages as 0.2.0 did | `UpgradeStatus`, in 3c266338 |
| Orderly broadcast consumers misorder a split key while nodes of 0.2.0 remain | Support for such nodes, in 3c266338 |
| `remove-group --await-retention` may wait for another group's retained sealed queue | `SealedRangeScan`, in 6148155b. Sealed queues are [merged](seal-migration.md), and do not wait for their retention |

## Still unconfirmed

| Lead | State |
|---|---|
| A migration once reported 209 misorders, probably of its harness | No log was kept, and that run was not repeated. `MigrationScenarioTest` passes |
| A keyless half message is stored twice if nodes disagree about an outage; stock retries were stored twice just after an upgrade | Duplicates of the [known](bugs/grpc-transaction-delivered-twice.md) [kinds](bugs/retried-stock-send-stored-twice.md), by reading. Tracking [begins up to 30 s after an upgrade](stock-send-check.md#findings) |

The other leads are delays, refusals or log messages, and were not examined:

- Lateness and failed starts on saturated cores, a repeatedly reset Remoting consumer that was 15 s late, a lite-pull consumer's lag after a replay, and the pings of other gRPC clients.
- A silent node that slows a backup, compressed sends that delay other connections, and gRPC retries that stall another topic.
- Over 256 concurrent changes, which `ChangeFence` answers with `STALE_EPOCH`, and a native consumer that cannot join until an orderly one's locks are released.
- A leaked buffer of `PeerMessenger` in two tests, a [misleading warning](snapshot-sender-loses-checkpoint.md), and elections on full btrfs volumes.
