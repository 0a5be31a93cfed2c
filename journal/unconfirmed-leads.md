# Unconfirmed leads

## Release 0.4.0

Independent models reported these, most by reading. A test reproduced each fixed lead unless its file says otherwise.

### Outside software

| Lead | Result |
|---|---|
| A reload of HAProxy ends the failover of existing connections | [Fixed](bugs/history-proxy-reload-disables-failover.md) |
| An HTTPS upload never times out | [Fixed](bugs/archive-https-upload-never-times-out.md) |
| Uploads continue after a `file:` store's unmount | [Fixed](bugs/archive-unmounted-store-loses-messages.md) |
| A custom endpoint gets the instance's role | [Fixed](bugs/archive-custom-endpoint-uses-instance-role.md) |
| An object in an archival storage class counts as an outage | [Fixed](bugs/s3-archival-class-counts-as-outage.md) |
| A compatible store may ignore `Range` | [Fixed](bugs/s3-ignored-range-returns-wrong-bytes.md) |
| HAProxy resolves names once | Not run; [documented](../docs/operators/deployment.md) |
| A versioned bucket frees nothing | Not run; [documented](../docs/operators/object-storage.md) |
| The systemd unit makes a `file:` store read-only | Not run; [documented](../docs/operators/object-storage.md) |
| A standby with its own AWS region gets status 301 | Not run; [documented](../docs/operators/object-storage.md) |
| A backup by root creates a directory that the nodes cannot enter | Not run; [documented](../docs/operators/object-storage.md) |
| S3 Express cannot list after a key | Not run; [documented](../docs/operators/object-storage.md) |
| After a failover, a gRPC simple consumer has only the old region's stable addresses until its next route query | Not tried |
| Equal containers behind the proxy count as one Remoting producer | Not tried |
| A temporary failure of a credentials provider refuses a first start, without its cause | Not tried |
| With five replicas, two backup servers of HAProxy can serve one address | Not tried |
| All proxied clients share one address's limit on pending logins | Not tried |
| A prefix-limited `ListBucket`, SSE-KMS, slow bulk deletions, NFS caching, and stores that ignore the checksum | Not tried |

### Splits, moves and limits

| Lead | Result |
|---|---|
| A standby's outage leaves a move undecided | [Fixed](bugs/standby-outage-leaves-move-undecided.md) |
| A rebuild after a move can lose its index files | [Fixed](bugs/snapshot-loses-imported-index.md) |
| A transaction with a message in a deleted topic delays a move | [Fixed](bugs/deleted-topic-blocks-move.md) |
| Resets and redeliveries failed during moves, four times | [Fixed for resets](bugs/reset-plan-fails-during-move.md) |
| A split drops acknowledged ranges beyond their memory share | Not tried |
| Activating a shard, and releasing history, take a step that grows with the queue count | Not tried |
| A moved timer's cancellation reads its whole bucket; timers were 7.3 s late in a burst during a handover | Not tried |
| `ImportedIds` keeps ended ids until the next move | Not tried |
| `message find` listed a firing timer twice | Not tried |
| A reader of 0.3.0 delays the conversion of seals; its `transaction list` shows a moved transaction's new id | Not tried |

### Replicas, storage and time

| Lead | Result |
|---|---|
| A lost write makes a mirrored file recover its older copy | [Fixed for the vote](bugs/lost-write-forgets-vote.md) |
| Five replicas may briefly have three voters | [Fixed for two rebuilds](bugs/raft-two-rebuilds-shrink-majority.md) |
| A restored node among five may vote twice | [Fixed](bugs/restored-node-votes-twice.md) |
| Concurrent starts share `node.yaml.tmp` | [Fixed](bugs/concurrent-starts-share-temporary-file.md) |
| A new node that never catches up blocks replacements and switchovers, and operations have no timeout | Not tried |
| Frequent elections may postpone a replacement; `remove-spare` accepts a voter; a spare opens its controller replica late | Not tried |
| A timer was 5.5 s late after `max-connections` was reset; a lease restarts after a crash of all nodes | Not tried |
| A wrong clock may affect a new Remoting group's start, the prefetch of timers, or the age of entries | Not tried |

### Object storage, regions and recovery

| Lead | Result |
|---|---|
| An adopted or rejoined topic lacks its namespace, and a group its FIFO setting | [Fixed](bugs/adoption-omits-topic-attributes.md) |
| The original deletes the objects of a restored copy | [Fixed](bugs/archive-backup-and-copy-lose-objects.md) |
| A successor may lack the object store | [Fixed](bugs/archive-successor-lacks-store.md) |
| A paused backup reuses a manifest number | [Fixed](bugs/backup-paused-writer-destroys-newer-backup.md) |
| `adopt-group` sends moved timers that the backup has | [Fixed](bugs/archive-adoption-duplicates-restored-timers.md) |
| An unknown fork position repeats all timers | [Fixed](bugs/region-rejoin-repeats-timers-after-rebuild.md) |
| A region that missed two failovers is not fenced | [Fixed](bugs/region-unfenced-after-two-failovers.md) |
| A restored cluster adopts the original's region plan | [Fixed](bugs/old-region-disables-restored-cluster.md) |
| A replaced, spare or fenced node may accept a deleted credential | [Fixed](bugs/user-removed-node-accepts-deleted-credential.md); a change of the region plan with it was not tried |
| A repeated `failover --force` may fail back | [Fixed](bugs/repeated-failover-fails-back.md) |
| A failover loses a dead letter whose original is acknowledged | [Reproduced](bugs/failover-loses-unshipped-dead-letter.md) |
| A range that is damaged on every replica may stop uploads; a missing manifest page fails every sweep; slow reads may evict each other's directories | Not tried |
| A timer that fires during a rejoin may be sent after a later one | Not tried |
| A rejoin may report refused decisions and timeouts as conflicts; its dry run shows no id that a stock application knows | Not tried |
| A group that was added after a failover may keep a replica active | Not tried |
| `cluster restore --directory` is refused after `standby remove` | Not tried |

### RocketMQ clients

| Lead | Result |
|---|---|
| A lock request during a delayed release keeps a buffer from before a split | [Fixed](bugs/remoting-lock-after-unlock-keeps-outdated-buffer.md) |
| A node's first route can precede a split | [Fixed](bugs/remoting-route-precedes-finished-split.md) |
| A parent's commit undoes the reset of its child | [Fixed](bugs/remoting-parent-commit-undoes-child-reset.md) |
| Removed nodes get no announcements of gRPC offers | [Fixed for simple consumers](bugs/grpc-simple-consumer-waits-at-removed-node.md) |
| After a move, a send-back may retry another message with an equal position and `UNIQ_KEY` | Not tried |
| A broadcast queue counts as started although the client discarded the correction | Not tried |
| Repeated cancellations fail after their group's removal | Not tried |
| Timers were 19 to 74 s late after a group's restart, a partition, or the loss of two of five replicas | Not tried |

## Release 0.3.0

A model that wrote none of the code examined each lead that would be a loss or a wrong answer. "By reading" marks what no run has shown.

### Reproduced and fixed

| Lead | Result |
|---|---|
| A late check may shorten a retried transaction's immunity | [It did](bugs/grpc-delayed-check-shortens-check-immunity.md) |
| A lite-pull consumer does not read the pending retries of another kind of consumer | The stock client subscribes to no retry topic, so the retry waits for a push consumer. But [it was no backlog, and could expire](bugs/remoting-retry-without-subscription.md) |
| A group with custom settings and `consumeEnable=false` aborts the migration | [It did](bugs/migration-aborts-at-disabled-group.md) |
| A stale `ALTER_TOPIC` may alter a recreated topic | [It did](bugs/controller-stale-deletion-deletes-new-topic.md) |
| A follower of an idle group may exceed `disk-budget` | [It did](bugs/raft-idle-catch-up-exceeds-disk-budget.md) |

### Run, without a loss or a wrong answer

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

#### Timers after 20 s without a majority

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

### Obsolete

| Lead | The code that is gone |
|---|---|
| A retry's query may race with the close of its connection. Recalled timers arrived with reused objects, and during a one-way partition | `RecentTimers` and its queries, in ccb8d157. [Apply relates the attempts](send-attempts.md); see `SendHistoryTest#recallsOfOneReusedObjectCancelOnlyTheirOwnTimers`. Only the simulator has one-way partitions with recalls |
| A reset that an outage interrupts may stall healthy groups | `SubscriptionReset`, in eb0d06b1. `ResetOperationScenarioTest#resetFinishesAfterAFaultAtEachStep` |
| A node that restarts during an outage retries gRPC FIFO messages as 0.2.0 did | `UpgradeStatus`, in 3c266338 |
| Orderly broadcast consumers misorder a split key while nodes of 0.2.0 remain | Support for such nodes, in 3c266338 |
| `remove-group --await-retention` may wait for another group's retained sealed queue | `SealedRangeScan`, in 6148155b. Sealed queues are [merged](seal-migration.md), and do not wait for their retention |

### Still unconfirmed

| Lead | State |
|---|---|
| A migration once reported 209 misorders, probably of its harness | No log was kept, and that run was not repeated. `MigrationScenarioTest` passes |
| A keyless half message is stored twice if nodes disagree about an outage; stock retries were stored twice just after an upgrade | Duplicates of the [known](bugs/grpc-transaction-delivered-twice.md) [kinds](bugs/retried-stock-send-stored-twice.md), by reading. Tracking [begins up to 30 s after an upgrade](stock-send-check.md#findings) |

The other leads are delays, refusals or log messages, and were not examined:

- Lateness and failed starts on saturated cores, a repeatedly reset Remoting consumer that was 15 s late, a lite-pull consumer's lag after a replay, and the pings of other gRPC clients.
- A silent node that slows a backup, compressed sends that delay other connections, and gRPC retries that stall another topic.
- Over 256 concurrent changes, which `ChangeFence` answers with `STALE_EPOCH`, and a native consumer that cannot join until an orderly one's locks are released.
- A leaked buffer of `PeerMessenger` in two tests, a [misleading warning](snapshot-sender-loses-checkpoint.md), and elections on full btrfs volumes.
