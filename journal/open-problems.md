# Open problems

The state of 0.5.0, which is not released. "By reading" marks what no run has confirmed. [class-a-audit.md](class-a-audit.md) has the state of each loss and wrong answer of 0.3.0,
and [unconfirmed-leads.md](unconfirmed-leads.md) that of its leads. [One group](runs-0.5.md) and [24 groups](time-at-scale.md#release-050) have runs of 0.5.0; the other figures are those of 0.4.0.

## Found since 0.4.0, and open

Each has an expected-failure test, unless its file says otherwise.

| Class | Bugs |
|---|---|
| Loss | [adoption-drops-expired-backlog](bugs/adoption-drops-expired-backlog.md), for fired timers of a topic without subscriptions; its file has a small fix to try. [failover-loses-unshipped-dead-letter](bugs/failover-loses-unshipped-dead-letter.md), beyond 2 s of lag |
| Wrong answer | [upgrade-conversion-reorders-timers](bugs/upgrade-conversion-reorders-timers.md), for which a fix is possible but not built; [find-omits-message-of-wrong-clock](bugs/find-omits-message-of-wrong-clock.md), before format version 5; [rejoin-revives-deleted-topic](bugs/rejoin-revives-deleted-topic.md), for subscriptions; [remoting-broadcast-lite-pull-replays-child](bugs/remoting-broadcast-lite-pull-replays-child.md), with a proof. [rejoin-loses-freed-cancellations](bugs/rejoin-loses-freed-cancellations.md), beyond the log's allowance. Without a test: [3 of 8,000 timers after an interrupted rejoin](bugs/second-rejoin-duplicates-timers.md) |
| Security | [grpc-signature-never-expires](bugs/grpc-signature-never-expires.md), within eight days; [remoting-broadcast-claims-other-namespace](bugs/remoting-broadcast-claims-other-namespace.md), with a seek; [security-unverified-dead-letter-reaches-any-topic](bugs/security-unverified-dead-letter-reaches-any-topic.md), without an attempt in code |
| Late timers | [remoting-fast-clock-of-two-delays-timers](bugs/remoting-fast-clock-of-two-delays-timers.md), not attempted. Without a test: [an orderly consumer during a split's delay, and the proxy's reload](bugs/stock-timers-late-around-moves.md) |
| Cost | [move-after-split-multiplies-index](bugs/move-after-split-multiplies-index.md), for history that is read through a former owner |

Unexplained, and possibly losses or wrong answers:

- [Growth seed 300251](simulator-coverage.md#new-seeds-before-050): a move's copy lacks one offset, in a topic with a retention of 1 s. The new check was relaxed without a proof that the source had expired it.
- An upgrade from 0.3.0 on saturated cores had 45 timers of an orderly Remoting consumer up to 59 s late, around its restart.
- Two repeated cancellations during a removal's moves were refused as "no longer remembered", 12 s after the first. That preceded [a related fix](bugs/repeated-cancellation-not-found-after-moves.md).
- One rejoin was unchecked after only 22 MB of expired log beside 123 MB of retained messages, on a budget of 256 MiB.
- With a hung orderly listener, 102 of 288 messages were redelivered after a split and a move, in order.

## What the fixes of 0.5.0 leave

By reading, and without tests. The workarounds that docs/known-issues.md has gained with 0.5.0 were not run.

| Area | Remaining cases and leads |
|---|---|
| A move that one side has lost | A promotion that lacks a move loses its timers, transactions and copied backlog. Nothing is reattached after a lost gather or two further moves. The restore's check needs a running node. A loss in the middle of a chain of sources is not probed  |
| Rejoin and adoption | A repeated command repeats plain messages. `adopt-group` starts at the backlog, and recreates deleted topics. It searches the cluster for each moved plain message, one at a time. A topic of both regions keeps the new primary's attributes, and an interruption just after a topic's creation loses them. An adoption repeats no rollback, and no commit that was consumed. `RECALL_ATTEMPTS` is not repeated. There is no seeded test |
| Regions | A restored cluster with a standby of its own merges the original's plan, since a plan names no restore generation. A node that misses three failovers stays at `log_diverged`. The finalization's check of the standby is only in the command. A promotion of the controller begins a new lineage of backups |
| Replacement and promotion | A lost write of `manifest.0` or `identity.0` recovers the older copy. `CatchUpThrottle`'s reset at a new restore generation has no test |
| Object storage | A group's first use of a `file:` store cannot tell an unmounted volume. A backup in a directory keeps its objects for `--keep-history` only. A restored cluster's hold starts at its first leader. Deletion waits for no replaced node, and no minority of the standby |
| Splits and Remoting | A 4.x broadcast lite-pull consumer skips a child if its process first calls `maxOffset` of the finished parent. A follower that learns of a split late trusts an adopted offset. A pull at 0 is served if the master changes after a failed offset query. A substitute group without the controller does not learn of its second broker |
| Layouts | Tens of thousands of subscriptions can time out a freeze. A replay reads a parent's index once for each child. Moves cut small topics' queues more often, which reorders selectors |
| Topics and ids | Below format version 5, a controller's restart forgets unapplied deletions. A consumer of 0.4.0 does not subscribe to unreached topics. Attributes and settings wait for no group. A repeated cancellation can get `TIMER_NOT_FOUND` after the owner's purge |
| Clocks and credentials | [Some local clock reads](group-time.md) remain. A node with a wrong clock and no peers can refuse its first send. A whole restore revives deleted credentials, with a warning. A replaced and removed node accepts its old credentials after its start, until another node answers it |
| Size limits | Moved timers that fire after a join count as new messages, so two parts' timers share one limit. Queues of different groups that become one shard count as one part |
| At the limits | [A slow leader without stolen time](time-at-scale.md#release-050) stays; seen once, with late timers. A group accepts 4 million timers for each second, but fires 3 million. Links have not run with an object store, a standby, power loss or without hard links. Stock senders may lose half a round trip to the pacing of deliveries |
| Waits and listings | A merge can stall a queue behind a hanging call of 0.3.0, and a group with both releases can leave a queue unowned. A move's waits are in `cluster progress`, not in health. Behind the proxy, a home group with a survivor but no majority stops its moved queues. `deleteSubscription` goes to the groups of one view. A lock can end between the buffer check and the lock request. `standby status` says `streaming` while the primary is lost |
| Seen in tests | Netty reported leaks in `PeerMessenger`, `TailCache` and `PageRead.copyTimers`. `GrowthRun.retryCall` misses `RequestException` |

The fixes' costs are in their files; none is measured. The largest for users: a deletion or alteration of a topic fails while one of its groups is down; clients before 4.9.5 stay refused
by a group that has served a removed broker; no object is deleted while a member is down; a spare without contact accepts only `admin`; and searches by time read whole entries.

## Losses, wrong answers and late timers that may have a fix

| Case | State |
|---|---|
| [A search by `KEYS`](key-index.md) that is empty and incomplete, while the index is built or beyond its cap, reads as "no message" | An expected failure |
| A member that joins, or a reset, during [`split-delay`](bugs/remoting-timers-late-after-rebalance.md) delays a queue | The first is an expected failure; the second is by reading |
| A [failover](standby.md#remaining-work) can still lose a moved shard's consumed history if the source is short of disk space, and the standby over 15 s behind | Intended; `QueueHistoryTest` |
| A client of 0.4.0 or earlier, or Remoting before 4.9.5, can reach [the wrong group](self-healing.md) if an operator reuses an address, or sets `spare-reuse=any-group` | By reading |
| A pipelined Remoting send that a split reroutes during a probe can pass its predecessor. P2 excludes asynchronous sends | By reading |
| A [paused reader of 0.3.0](bugs/upgrade-paused-old-reader-reorders-key.md) can reorder a key during the conversion of seals | A proof and an expected failure; one that starts during a gather has neither |
| Ordered consumers of 0.4.0 on leaders of 0.3.0 get nothing after a split, until those are upgraded | The changelog says to upgrade the nodes first. No test |
| After a failover, each [old name server](bugs/standby-fenced-name-server-keeps-clients.md) costs a default Remoting client 30 s | An expected failure |
| Remoting before 4.9.5 cannot use a moved queue while [its home group's nodes](bugs/remoting-home-group-outage-stops-moved-queues.md) are all down; later clients wait for a route query | No test |
| A consumer that replays small or split queues from the object store is slow, so its timers are late | Seed 400035 of d829fd32; no test |
| [Stock consumers' timers are late around moves](bugs/stock-timers-late-around-moves.md): up to 10.4 s on saturated cores, and once 5.7 s on 13 cores. Remoting's were 6 s late in a partition between groups | No test |
| A lite-pull consumer's timers were 19 s late after the upgrade, and once 43 s | [Seen](history-check-0.4.md#findings); its log shows a race in the client. No test |
| No gRPC send succeeded for 40 s after all nodes were killed, of which their restart took 22 s | [Seen once](release-features-check.md) on saturated cores, and not examined |
| The source of a move counts its timers until a recount has ended | Brief; the target no longer does |

## Targets

[docs/contributors/performance.md](../docs/contributors/performance.md) has the figures. Only `flash-sale` at 29,200/s has repeated runs.

| Target | State |
|---|---|
| T1, T16, T25 | [Missed](runs-0.4.md) for five minutes: 4, 0 and 29 of 30 windows at 130,000, 300,000 and 29,200/s. The second had 20% stolen time, and 80,000/s missed 11 windows. **The highest rate within limits is unknown**, and no gain over 0.1.0's latency is shown |
| T5, T6, T8 | T5 is missed at 1.3 ms. T6 is [met in three runs](runs-0.5.md), mostly by a change of the generator. A killed leader costs 0.5 s at 29,200/s; at 300,000/s a backlog of 1 to 2 s remained on 0.4.0 |
| T7, T19 | No send fails. T7's delivery p99 is missed in two runs of three, and its median is 6 to 8 ms. T19 has one run, on tmpfs, with 27 of 30 windows. 24 groups reach 360,000 of 583,000 orders/s |
| T11, T12 | Missed. [24 groups](time-at-scale.md#release-050) pass the three failures without a failed send, but have up to nine times the bare network's p99 with one node of each down. Saturation is 2.7 million/s. 333 groups work; a fleet of 20,000 clients has not run |
| T2 to T4, T9, T10, T13 to T15 | Not run since the speed work; T14's latency was missed ([restart](timer-restart.md)) |
| T17 | Missed: [a fleet](peers-0.4.md) at 130,000/s had a p50 of 4.7 s and failed sends |
| T18 | Missed: a message at 29,200/s costs 95 µs, against 30 |
| T20 | Missed: [keys pause 1.08 s](move-cost.md), and the p99 is 234 ms. On 24 groups at their peak, sends took up to 5.6 s. With 7,200 topics there, the limit on queue ranges prevents any growth |
| T21 | [Rebuilt at 179 MiB/s](self-healing.md) without a failed send; no roofline was measured. The zone's loss is missed, as under T11 |
| T22 | Met in the simulator for native clients, and on real processes for stock 5.x clients behind the proxy, except as above |
| T23 | Missed: [replay](object-storage.md) reaches 12% of the store's rate, and uploads cost 18% more CPU. A history of ten times the disk has not run |
| T24 | [Lag, switchover and failover are met](regions-and-soak.md). The primary's limits are not shown on that network |
| Peers | Stock clients reach [2.1 to 2.9 times](peers-0.4.md) their rate on RocketMQ, in single runs of 8 s at saturation. gRPC is limited by its one adapter thread. Kafka reached 728,000/s, between two native runs of 222,000 and 773,000. Large bodies are not timed |

## Unfinished

- **Consumers.** Not started: reads by zone, members that share a queue, and a subscription's own backlog policy. The restart of 24 groups is not timed.
- **[Self-healing](self-healing.md).** A returned node serves only its former group by default, so the common pool of spares shrinks.
- **[Object storage](object-storage.md)** and **[the standby](standby.md#remaining-work)** end with their remaining work. The comparison of object layouts is a model. The seeded simulator has no second region.
  A removal's copy of archived history, and a rejoin of 1,200 subscriptions, were [very slow](regions-and-soak.md#what-these-runs-found); neither was timed after its change.
- **Splits and moves.** A freeze still delays all firing and decisions of the source, for 0.1 to 0.4 s. A Remoting queue's requests pass the group that created it. Seeds with sealed data have only splits, and a simpler checker; sealing the main workload's topics failed 4 of 4 seeds and was not traced.
  After a conversion, one Remoting member gets all open queues.
- **The simulator** runs stock consumers only in scenario tests. [The sweeps](reproducers-0.4.md) are far below the goal of 10,000 seeds; a seed takes about 5 core-seconds.
- **[Operations](controller-operations.md)** cannot be cancelled. `cluster restart`, `adopt-group` and `standby rejoin` run in the command line.
- **Replaced code that remains** for 0.3.0: `CHANGE_PROGRESS` with `ChangeFence`, and the code that serves unconverted seals. `ClientOffsets` has no replacement yet. `GroupState` and `ClusterMetadata` have over 700 lines.
- **[Weaker tests](test-changes.md)** that a second reader has listed remain so. CI does not run the default `split-delay` under load.

## Costs and gaps of 0.4.0

- **Unmeasured costs.** Half messages and Remoting timers of stock clients take a second commit; single runs on a busy machine [lost up to half](send-attempts.md#results-and-cost) of their rate. So do sends that overtake
  one of their key. Throughput on a full disk may fall, because compaction now copies small histories. References are a quarter larger. 40,000 stock sends a second are shown only in the simulator.
  The index of `KEYS` and Remoting's check of pauses are not timed.
- The recall of a Remoting timer that was sent below format version 4 cancels it, but fails as unknown. An added group is at version 3 until all its members have reported.
- Dead space is reclaimed before history only while live data is below half of the capacity. The default `memory-budget` assumes one node on a host.
- `message get`, `message find` and `timer list` fail with `STORAGE_FAILURE` at a damaged record, and try no other replica.
- `ScheduleCrashTest` runs only format versions 1 and 2. `StateDigest` compares the section `deletion-pass`, which it lists as local. Some checks of versions below 3 remain, because the simulator writes old data with them.
- Each change's own gain is unknown for the handover from slow machines, the commit window, the followers' pacing, the smaller handovers and the cheaper Remoting sends. Most designs of features built only the chosen option.

## Checks of 0.4.0

- Independent runs on real processes: [stock sends](stock-send-check.md), [splits and moves](growth-check.md), [positions and operations](operations-check.md), [spares](healing-check.md), [object storage](object-storage-check.md), [the standby](regions-check.md),
  [stock clients](stock-check.md), [histories of all three kinds of client](history-check-0.4.md), [the last features](release-features-check.md) and [the manual](manual-check.md). Each lists what it did not try. `tools/history-check` has the histories' harness.
- [The final check](final-check-0.4.md) found no loss, reordering, uncommitted delivery or early timer in 2.2 million sends. It ran on a busy machine, and before the last changes to `standby rejoin` and the switchover.
- [The reproducers of 0.2.0](reproducers-0.4.md) found one regression, which is fixed. They, the run of 35 minutes and the runs on separate machines precede the last changes.
- Causes of failures in the suite are in [test-suite.md](test-suite.md). Unknown: one timeout in the set-up of the Remoting `StandbyRegionTest`. Inferred: `SelfHealingTest` and `GrowthLoadTest` (CPU time; both now run alone), `SplitTimerTest` (stale metadata) and `SubscriptionHistoryTest` (SIGHUP).
- A rolling upgrade from 0.3.0, with a rollback, had no failed send and no violation at 28,900/s from the clients of both releases.

## Due

- **`.ci/run` has no pass on the final code.** [Its last full run](test-suite.md#full-runs-of-050) had one failure, since corrected. A run of 437a6d1f had none until it was stopped, before the end of `cli`, the latency tests and the package.
  `LeaderFailureTest`'s race has a fix, which was not tried against that race itself. `DeterminismTest` and `PurgeCrashTest` exceed their 5 minutes at a load average above 100.
- **Seeds.** About 500 new ones have run, of 2,000 and then 5,000.
- **The reproducers of 0.4.0** last ran together on 864b6025, where 59 of 80 passed. The others are reported to pass singly, except the conversion's timers, and four that reject a fix:
  the old client on another broker's queue parses a table as JSON, the stale metadata needs `spare-reuse=any-group`, the rejoin beside a lost group needs `--abandon-groups`, and a split beside a consumer of 0.3.0 is now refused.
- **`tools/history-check`** still has late Remoting timers through growth without a fault. Its `upgrade` scenario now restarts a second native consumer, and has not run since.
- **The rolling upgrade from 0.4.0** passed on e4bba088, and needs a run on the final code. So does the history of both regions with a restore, whose harness is not in the repository.
- **Not run at the limits:** the highest rate within limits, `benchmarks/disk-latency` beside [the ceiling](disk-stalls.md), ten times the timers, a hot key, thousands of connections, a move at peak, and stock clients with TLS.
  [Goodput under overload](runs-0.5.md#at-the-limits) may have fallen by a tenth.
- **Not tested independently:** the restore of one side of a move, faults during the controller's move, topic changes while a group is down, and the proxy's reload. Nor were the last four fixes, beyond their finders' scripts: [held commits](bugs/adoption-omits-held-commits.md), [another retention](bugs/adoption-drops-expired-backlog.md), [an old leader's refusal](bugs/old-leader-delays-each-dead-letter.md) and [the rebalance after a master's death](bugs/remoting-master-death-interrupts-rebalance.md).
  Each round of testing `adopt-group` found a new bug, and two were caused by the preceding fix.
- **Failing tests for fixes.** The rejoin's moved history, promotion and rebuild have only reproducers and `LogForkTest`. A new leader's limit on its commit position, and several clock paths, have no test of their own.
  No test was seen to fail without [the TLS fix](bugs/archive-interrupted-upload-overflows-stack.md), [the one-pass capture](checkpoint-capture.md), [the unstarted queue's count](bugs/growth-move-counts-from-negative-offset.md), `restartIfRecreated` or [the signatures' clock](bugs/grpc-fast-clock-expires-signatures.md).
- **Fixes that lack a part of their check.** Seen to pass only with the fix: `OutdatedSpareHealthTest`, the new cases of `SearchClockScenarioTest`, and the drained group's final test. The fixes of the leads, except those that an independent run covered, and of the console have no reproducer.
- **The README** names the worst open bugs. Lesser ones are only in docs/known-issues.md, and the unexplained cases and those known by reading only in this file.
- **Expected-failure tests** for the cases above that have none, among them the slow leader, which [half a core did not reproduce](runs-0.5.md#at-the-limits).
- **[The leads of 0.4.0](unconfirmed-leads.md)** include many that were not tried.
- **Causes.** Unknown: the set-up of the Remoting `StandbyRegionTest`, and growth seeds 102703 and 200227.
  Only inferred: `SendHistoryTest`, the violations of two `timer-burst` runs, `SealConversionLoadTest`, `ArchivedTopicTest`, `GrowthLoadTest`, `SelfHealingTest`, `SplitTimerTest`, `StandbyCommandTest`, `SubscriptionHistoryTest`, the exhausted ports, and seeds 112, 101015 and 101143.
- **[Weaker tests](test-changes.md#changes-for-050)** are not all restored. The simulator's `OffsetHistory` matters most.
- **Duplicated code:** the set-ups of the rejoin's tests.
- **Journal files with options and their numbers** for `split-delay`, `spare-reuse` and the limits on requests in large clusters. Each has only a section or a bug's file, and one option was built.

## Open bugs

Each has a test that is expected to fail, unless its row says otherwise.

| Bug | State |
|---|---|
| [rollback-without-witness-loses-entries](bugs/rollback-without-witness-loses-entries.md) | No fix exists; its file has the proof |
| [retried-stock-send-stored-twice](bugs/retried-stock-send-stored-twice.md) | A duplicate; its file has the proof |
| [grpc-stale-fifo-copies](bugs/grpc-stale-fifo-copies.md) | Partly fixed |
| [remoting-growth-reorders-selectors-and-broadcasts](bugs/remoting-growth-reorders-selectors-and-broadcasts.md) | Fixed, except that a changed queue count reorders selectors, which has no fix |
| [remoting-timers-wait-for-route-query](bugs/remoting-timers-wait-for-route-query.md) | Fixed for clients 5.x behind [stable addresses](stable-addresses.md); open without them |
| [remoting-new-queues-wait-for-rebalance](bugs/remoting-new-queues-wait-for-rebalance.md) | Partly fixed; shares the test of the previous bug |
| [grpc-simple-consumer-waits-for-silent-node](bugs/grpc-simple-consumer-waits-for-silent-node.md) | Fixed for clients 5.x behind [stable addresses](stable-addresses.md); open without them |
| [outside-remoting-restarted-producer-gets-no-checks](bugs/outside-remoting-restarted-producer-gets-no-checks.md) | Open after a failed attempt |
| [outside-remoting-vip-channel-fails](bugs/outside-remoting-vip-channel-fails.md) | Fixed for producers; open after a failed attempt for consumers |
| [remoting-lite-pull-commit-ignored-after-replay](bugs/remoting-lite-pull-commit-ignored-after-replay.md) | Partly fixed |
| [broker-timers-late-after-cold-restart](bugs/broker-timers-late-after-cold-restart.md) | The log's replay is bounded. Saturated machines remain, without an expected-failure test |
| [remoting-offset-range-below-base-omits-messages](bugs/remoting-offset-range-below-base-omits-messages.md) | Partly fixed |
| [grpc-transaction-delivered-twice](bugs/grpc-transaction-delivered-twice.md) | A duplicate after a lost acknowledgement; no fix exists for Node.js, and for other clients it is a trade-off |
| [remoting-delayed-send-stored-late](bugs/remoting-delayed-send-stored-late.md) | Its file has the proof for interrupted sends |
| [broker-slow-consumers-delay-other-timers](bugs/broker-slow-consumers-delay-other-timers.md) | Fixed, except for a connection's first large record |
| [core-btrfs-start-fails-after-reserve](bugs/core-btrfs-start-fails-after-reserve.md) | The start waits for space. No expected-failure test |
| [storage-stale-block-served-as-another-message](bugs/storage-stale-block-served-as-another-message.md) | Fixed; its file lists three untested limits for older references |
| [restore-added-group-acknowledges-lost-sends](bugs/restore-added-group-acknowledges-lost-sends.md) | Partly fixed; no fix exists for a group that reaches no restored node |
| [grpc-partly-isolated-node-keeps-simple-consumer](bugs/grpc-partly-isolated-node-keeps-simple-consumer.md) | Fixed for clients 5.x behind [stable addresses](stable-addresses.md); open without them |
| [remoting-key-search-omits-messages](bugs/remoting-key-search-omits-messages.md) | Fixed for indexed messages |
| [grpc-fifo-slow-on-one-key](bugs/grpc-fifo-slow-on-one-key.md) | Profiled, without an attempt |
| [remoting-timers-late-after-rebalance](bugs/remoting-timers-late-after-rebalance.md) | Fixed by `split-delay`, except for a member that joins during it |
| [upgrade-paused-old-reader-reorders-key](bugs/upgrade-paused-old-reader-reorders-key.md) | New in 0.4.0; its file has the proof |
| [stock-timers-late-around-moves](bugs/stock-timers-late-around-moves.md) | New in 0.4.0; no attempt, and no expected-failure test |
| [remoting-pull-consumer-without-store-replays](bugs/remoting-pull-consumer-without-store-replays.md) | Its file has the proof |
| [standby-fenced-name-server-keeps-clients](bugs/standby-fenced-name-server-keeps-clients.md) | Partly fixed; closing the port did not help |

## Fixed, with a remaining case

As of 0.3.0. [The audit](class-a-audit.md) has the present state of the further cases that are losses or wrong answers.

[broker-copied-start-skips-under-skew](bugs/broker-copied-start-skips-under-skew.md),
[broker-deleted-topic-keeps-disk-space](bugs/broker-deleted-topic-keeps-disk-space.md),
[growth-interrupted-reset-leaves-gap](bugs/growth-interrupted-reset-leaves-gap.md),
[growth-latest-start-skips-waiting-message](bugs/growth-latest-start-skips-waiting-message.md),
[growth-seal-during-reset-leaves-gap](bugs/growth-seal-during-reset-leaves-gap.md),
[mqadmin-reset-after-split-skips-waiting-message](bugs/mqadmin-reset-after-split-skips-waiting-message.md),
[outside-deleted-topic-retries-reach-new-topic](bugs/outside-deleted-topic-retries-reach-new-topic.md),
[outside-remoting-broadcast-skips-new-topic](bugs/outside-remoting-broadcast-skips-new-topic.md),
[remoting-broadcast-claims-other-namespace](bugs/remoting-broadcast-claims-other-namespace.md),
[remoting-broadcast-skips-after-restore](bugs/remoting-broadcast-skips-after-restore.md),
[remoting-filtered-lite-pull-holds-backlog](bugs/remoting-filtered-lite-pull-holds-backlog.md),
[remoting-first-route-query-times-out](bugs/remoting-first-route-query-times-out.md),
[remoting-latest-start-skips-waiting-message](bugs/remoting-latest-start-skips-waiting-message.md),
[remoting-new-group-skips-successor-messages](bugs/remoting-new-group-skips-successor-messages.md),
[remoting-new-group-skips-without-first-heartbeat](bugs/remoting-new-group-skips-without-first-heartbeat.md),
[remoting-pull-consumer-commit-rewinds-to-zero](bugs/remoting-pull-consumer-commit-rewinds-to-zero.md),
[remoting-recreated-topic-skipped](bugs/remoting-recreated-topic-skipped.md),
[remoting-reset-after-split-overlaps-key](bugs/remoting-reset-after-split-overlaps-key.md),
[remoting-reset-names-removed-queue](bugs/remoting-reset-names-removed-queue.md),
[remoting-restarted-consumer-cannot-unlock](bugs/remoting-restarted-consumer-cannot-unlock.md),
[remoting-resumed-consumer-misorders-split-key](bugs/remoting-resumed-consumer-misorders-split-key.md),
[remoting-seek-omits-acknowledged-ranges](bugs/remoting-seek-omits-acknowledged-ranges.md),
[restore-stale-group-acknowledges-lost-sends](bugs/restore-stale-group-acknowledges-lost-sends.md).

## Older bugs

| Ids | Subject | State |
|---|---|---|
| K2, K5, K7, K12, K14, K23, K25 | Remoting delays by one clock; an unverified rebuilt node; damaged markers; a missed subscription; namespaces; timers fill the disk; a replay's quota | Fixed |
| K4, K10, K17, K24, K32, K33 | Stock sends stored late; offsets after a restore; invented handles; refusals during compaction; peer handshakes; forged dead letters | Partly fixed; see above. An unverified dead letter's content cannot be checked |
| K1, K3, K8, K9, K18 | Stock sends stored twice; stale gRPC FIFO copies; timers at a split; Remoting order across growth; late timers of stock consumers | Partly fixed; see above. |
| K6 | A rollback without a witness | Open after a failed attempt |
| K11, K13, K15, K16 | Starts at the latest; old clients and nodes; searches that omit messages; the migration's limits | Fixed: clock skew, nodes that are too old, the search by time (by reading), and the migration's omissions. Partly fixed: K11's Remoting starts, and the scan of `KEYS`. Not tried: broadcast clients before 4.9.3, and 1,023 queue generations |
| K19 to K22 | Late native timers: two simulator seeds, overlapping faults, repeated crashes and stalled disks | K19 is fixed, and K20 partly. A stalled disk is logged. Cold restarts are open; see above |
| K26, K30, K31 | A group's outage; hung calls; a catch-up's disk use | K31 is fixed. The others are open; see above |
| K27 to K29 | Unfair overload; a slow leader's disk; partly cut-off Remoting members | K27 is fixed, but gRPC's fairness was not measured. K28 was [not reproduced](overload-runs.md) below capacity. K29 is not tried, except that its 50 s are now 30 |
| K34 | Secrets in the clear, revocation and replays | No change; [security-limits.md](security-limits.md) has the reasons |
| V1 to V4 | [The console](bugs/console-reports.md) | Fixed |
| W1 to W3 | Tests that hang or fail by chance | Fixed, except as listed below |
| W4 to W6 | Weakened checks of stock clients, and of the simulator's timer bound | Restored. The simulator still checks I3 on no snapshot receiver after a flipped bit |
| W7, W8 | Checks after a seal and of long replays; untested cases | `compare-peers` is strict for Pomelo, migration scenarios run in CI, and the checker finds gaps in timers' replays. Not tried: replays beyond 8.4 million messages, and timers' order across queues |
| C1 to C20, L1 to L39 | Contradictions and caveats in the documents | Sorted in [caveats.md](caveats.md) |

## The leads of 0.3.0

[unconfirmed-leads.md](unconfirmed-leads.md) has what became of these.

- U2, U4 to U9, U11, U13, U14, U16, U17, U19 and U20, and parts of U1, U3, U10 and U12, were reproduced, and are among the named bugs. A retry that passes a later filter (U3) is intended.
  The recursion of U12, and U18, were removed by reading.
- Not reproduced: U1's lost retries, in six loaded migrations with leader kills. Two of 500 messages that were once missing after a 4.9.8 failover were probably failed sends:
  with checked sends, all 5,846 arrived across 8 kills and pauses, and the first two sends after each pause failed. Recalled timers of reused objects once arrived in plain use; on 45b502ec, none did after 8,741 recalls.
- Not tried: lateness on saturated machines (U15), and pings of gRPC clients other than Java's and Node.js's.
- By reading, in the core: a reset that an outage interrupts may stall healthy groups.
- By reading, in recovery: `remove-group --await-retention` may wait for another group's retained sealed queue.
  A silent node may slow each controller lookup of a backup, which took 15 s longer than its cut when SYNs were lost. Over 256 concurrent changes of subscriptions may invalidate unrelated fencing tokens.
- By reading, in the migration: a group with custom settings and `consumeEnable=false` aborts it.
- By reading, in the connectors: compressed sends that wait in a window may delay other connections; one topic's waiting gRPC retries may stall another topic;
  a node that restarts while a group is unreachable retries gRPC FIFO messages as 0.2.0 did; a late check may shorten a retried transaction's immunity;
  a Remoting reset of over 512 queues in one group may omit successors; and a pull at offset -1 without a stored offset starts at 0.
  A tool that resets each queue by `updateConsumeOffset` may skip a message that waits for a split's transaction. Nodes that disagree about an outage may store a keyless half message twice.
  A standing delay may keep raising the baseline of `SendAge`.
- Seen once: `dead-letter redeliver` failed after a group had moved from push to lite-pull consumers;
  stock retries were stored twice just after an upgrade's completion; Node.js calls to a restarted node timed out on saturated cores; a repeatedly reset Remoting consumer was 15 s late;
  a migration reported 209 misorders, probably of its harness; and a snapshot's sender logged [a misleading warning](snapshot-sender-loses-checkpoint.md).
- Seen once on saturated cores, with four groups: a recalled Remoting timer arrived during a one-way partition, perhaps as the known case of a lost acknowledgement; an orderly consumer was 57 s late after a cold start;
  a lite-pull consumer had a backlog of 245 messages at the end; and cold gRPC clients failed to start eight times.
- Seen, but not investigated: a lite-pull consumer does not read the pending retries of another kind of consumer, and had lag 12 s after a replay; a native consumer fails to start just after an orderly one has shut down;
  orderly broadcast consumers misorder a split key while nodes of 0.2.0 remain; `message find` calls a successor's waiting messages `visible`; and two tests with embedded nodes logged a leaked buffer of `PeerMessenger`.
- Seen without a reproducer: after `add-group`, a new orderly broadcast consumer that started at the latest received old messages, in three runs. One run with a move did not show it.
  At a load average near 100, native timers were up to 13 s late after restarts, clock jumps and partitions.
- Not verified: that full btrfs nodes without a reserve elect a leader once space is freed.

## Checks that are missing

[final-check.md](final-check.md) has the results of 0.3.0, which the first list below refers to.

- No client history of the final code has growth or overload, and none ran on an idle machine. Rolling upgrades ran only at 4,000 messages/s on one group.
- No independent tester has run the last fixes: 14da476d, 02cf27f2, 3f1fc800, ee968fc3, the shared limit on timers' history, and the database guard's shared deadline. Several fixes before them had caused new bugs.
- Testers only read 69ef8c46, 8b0d2398, e89a70ce, e36ef8f7, e7c0b493, b341d8ef, 471a9d27 and the snapshot manifests in parts. None has run the fixes of the migration, of a follower's pause, or of a dropped message's surplus.
- The scripts of the bugs that were found after the first 147 are not kept, and only their tests remain. Most of those written for bacf884c were never run on their fixes.
- These cases of the README's known issues have no test that is expected to fail: a start at a timestamp around a split's transaction; a pull consumer that follows a native one; a pull consumer's seek
  to its group's offset after a reset; and the lateness on saturated cores.
- Most tests of Remoting offsets ran without their fixes only in their first form, and two of those passed there. `AclTest`'s two quota tests have no recorded run without theirs.
- `MigrationTest`, which is outside CI, reports late timers on four cores, as it did before the fixes.
- [test-changes.md](test-changes.md) has a second reading of every changed test, and names those that became narrower.
- Some Remoting tests [fail on an overloaded machine](bugs/remoting-tests-fail-under-load.md). `orderlyConsumerDeadLettersAfterItsLastAttempt` got two dead letters in 2 of 120 such runs, probably by K1.
  At a load average above 50, `waitsForUndecidedTransactions` once exceeded the timeout of a route query, and `rollingRestartAndControllerOutageFailNoSend` its 5 minutes. Overload is only their presumed cause.

## Fixed

The changelog has the fixes of 0.5.0. Before them: [switchover-skipped-after-add-group](bugs/switchover-skipped-after-add-group.md),
[core-redelivery-overlaps-key-in-drop-topic](bugs/core-redelivery-overlaps-key-in-drop-topic.md),
[storage-snapshots-loop-on-a-full-disk](bugs/storage-snapshots-loop-on-a-full-disk.md),
[growth-two-cuts-break-colocation](bugs/growth-two-cuts-break-colocation.md),
[grpc-late-attempt-rolls-back-shared-transaction](bugs/grpc-late-attempt-rolls-back-shared-transaction.md),
[remoting-home-group-outage-stops-moved-queues](bugs/remoting-home-group-outage-stops-moved-queues.md),
[standby-rejoin-resends-removed-groups-records](bugs/standby-rejoin-resends-removed-groups-records.md),
[broker-election-restarts-silent-lease](bugs/broker-election-restarts-silent-lease.md),
[recovery-backup-fails-beside-operations](bugs/recovery-backup-fails-beside-operations.md),
[growth-move-sends-whole-topics](bugs/growth-move-sends-whole-topics.md),
[security-peer-handshakes-slow-replica](bugs/security-peer-handshakes-slow-replica.md),
[growth-commit-order-waits-after-split](bugs/growth-commit-order-waits-after-split.md),
[growth-timer-overlaps-key-across-seal](bugs/growth-timer-overlaps-key-across-seal.md),
[growth-open-transaction-exhausts-quota](bugs/growth-open-transaction-exhausts-quota.md),
[remoting-open-transaction-blocks-other-keys](bugs/remoting-open-transaction-blocks-other-keys.md),
[broker-outage-stalls-shared-topics](bugs/broker-outage-stalls-shared-topics.md),
[client-slow-call-idles-moving-queue](bugs/client-slow-call-idles-moving-queue.md),
[growth-successor-expires-before-predecessor](bugs/growth-successor-expires-before-predecessor.md),
[grpc-retry-across-move-stored-twice](bugs/grpc-retry-across-move-stored-twice.md),
[remoting-earlier-reset-undoes-seek](bugs/remoting-earlier-reset-undoes-seek.md),
[remoting-dead-letter-add-leaves-queue-blocked](bugs/remoting-dead-letter-add-leaves-queue-blocked.md),
[remoting-after-native-leaves-gap](bugs/remoting-after-native-leaves-gap.md),
[restore-predecessor-replay-has-gap](bugs/restore-predecessor-replay-has-gap.md),
[retry-changes-id-between-client-kinds](bugs/retry-changes-id-between-client-kinds.md),
[growth-generations-expire-one-by-one](bugs/growth-generations-expire-one-by-one.md),
[recovery-promotion-drops-added-group](bugs/recovery-promotion-drops-added-group.md),
[inspection-damaged-header-hides-message](bugs/inspection-damaged-header-hides-message.md),
[history-recalled-timer-delivered](bugs/history-recalled-timer-delivered.md),
[security-trial-restore-drops-authentication](bugs/security-trial-restore-drops-authentication.md),
[remoting-recalled-forwarded-timer-delivered](bugs/remoting-recalled-forwarded-timer-delivered.md),
[remoting-recall-times-out-beside-burst](bugs/remoting-recall-times-out-beside-burst.md),
[history-refused-send-delivered](bugs/history-refused-send-delivered.md),
[broker-invented-timer-handle-accepted](bugs/broker-invented-timer-handle-accepted.md),
[client-spring-batch-acknowledged-after-rollback](bugs/client-spring-batch-acknowledged-after-rollback.md),
[lag-counts-expired-messages](bugs/lag-counts-expired-messages.md),
[controller-stale-deletion-deletes-new-topic](bugs/controller-stale-deletion-deletes-new-topic.md),
[grpc-recalled-keyless-timer-delivered](bugs/grpc-recalled-keyless-timer-delivered.md),
[raft-manifest-exceeds-frame](bugs/raft-manifest-exceeds-frame.md),
[remoting-calls-share-transaction](bugs/remoting-calls-share-transaction.md),
[spring-jpa-send-precedes-row-lock](bugs/spring-jpa-send-precedes-row-lock.md),
[retention-busy-topic-erases-other-history](bugs/retention-busy-topic-erases-other-history.md),
[retention-padding-expires-history](bugs/retention-padding-expires-history.md),
[config-default-disk-budgets-exceed-file-system](bugs/config-default-disk-budgets-exceed-file-system.md),
[config-default-witness-shares-data-volume](bugs/config-default-witness-shares-data-volume.md),
[security-client-keeps-retired-secret](bugs/security-client-keeps-retired-secret.md),
[raft-idle-catch-up-exceeds-disk-budget](bugs/raft-idle-catch-up-exceeds-disk-budget.md),
[client-topic-change-fails-after-later-change](bugs/client-topic-change-fails-after-later-change.md).

In 0.3.0: [alerts-election-burst-not-counted](bugs/alerts-election-burst-not-counted.md),
[alerts-lost-group-raises-no-critical-alert](bugs/alerts-lost-group-raises-no-critical-alert.md),
[backup-accepts-misplaced-index-block](bugs/backup-accepts-misplaced-index-block.md),
[backup-deletes-other-clusters-backup](bugs/backup-deletes-other-clusters-backup.md),
[backup-fails-after-damaged-manifest](bugs/backup-fails-after-damaged-manifest.md),
[backup-fails-when-controller-moves](bugs/backup-fails-when-controller-moves.md),
[broadcast-sequence-test-fills-sealed-queue](bugs/broadcast-sequence-test-fills-sealed-queue.md),
[broker-attempt-format-change-stops-nodes](bugs/broker-attempt-format-change-stops-nodes.md),
[broker-blocked-key-counts-evicted](bugs/broker-blocked-key-counts-evicted.md),
[broker-cancelled-timers-fill-disk](bugs/broker-cancelled-timers-fill-disk.md),
[broker-check-has-empty-key-after-damage](bugs/broker-check-has-empty-key-after-damage.md),
[broker-clock-step-expires-sessions](bugs/broker-clock-step-expires-sessions.md),
[broker-commit-evicts-dead-letter-acknowledgement](bugs/broker-commit-evicts-dead-letter-acknowledgement.md),
[broker-commits-exceed-waiting-share](bugs/broker-commits-exceed-waiting-share.md),
[broker-deleted-message-located-in-new-queue](bugs/broker-deleted-message-located-in-new-queue.md),
[broker-drop-topic-refused-on-small-disks](bugs/broker-drop-topic-refused-on-small-disks.md),
[broker-fast-leader-clock-stamps-future](bugs/broker-fast-leader-clock-stamps-future.md),
[broker-fired-timers-fill-disk](bugs/broker-fired-timers-fill-disk.md),
[broker-foreign-file-expires-all-history](bugs/broker-foreign-file-expires-all-history.md),
[broker-large-message-fan-out-stops-node](bugs/broker-large-message-fan-out-stops-node.md),
[broker-leader-change-ends-replay-allowance](bugs/broker-leader-change-ends-replay-allowance.md),
[broker-many-queue-backlog-fills-disk](bugs/broker-many-queue-backlog-fills-disk.md),
[broker-new-leader-applies-stale-capacity](bugs/broker-new-leader-applies-stale-capacity.md),
[broker-old-timer-expires-all-history](bugs/broker-old-timer-expires-all-history.md),
[broker-one-unread-message-expires-most-history](bugs/broker-one-unread-message-expires-most-history.md),
[broker-open-transactions-refuse-plain-sends](bugs/broker-open-transactions-refuse-plain-sends.md),
[broker-overload-starves-large-send](bugs/broker-overload-starves-large-send.md),
[broker-pending-timers-fill-disk](bugs/broker-pending-timers-fill-disk.md),
[broker-quota-ignores-smaller-file-system](bugs/broker-quota-ignores-smaller-file-system.md),
[broker-redelivered-letter-lost-after-filter-change](bugs/broker-redelivered-letter-lost-after-filter-change.md),
[broker-repeated-deletions-keep-disk-space](bugs/broker-repeated-deletions-keep-disk-space.md),
[broker-replay-refuses-timers-and-transactions](bugs/broker-replay-refuses-timers-and-transactions.md),
[broker-retired-indexes-keep-disk-full](bugs/broker-retired-indexes-keep-disk-full.md),
[broker-rolled-back-timer-reported-cancelled](bugs/broker-rolled-back-timer-reported-cancelled.md),
[broker-size-marks-exhaust-heap](bugs/broker-size-marks-exhaust-heap.md),
[broker-slow-clock-expires-new-data](bugs/broker-slow-clock-expires-new-data.md),
[broker-small-message-backlog-fills-disk](bugs/broker-small-message-backlog-fills-disk.md),
[broker-small-sends-drop-large-backlog](bugs/broker-small-sends-drop-large-backlog.md),
[broker-sparse-timers-late-after-long-outage](bugs/broker-sparse-timers-late-after-long-outage.md),
[broker-temporary-files-drop-unconsumed-messages](bugs/broker-temporary-files-drop-unconsumed-messages.md),
[broker-timer-burst-drops-other-topics-backlog](bugs/broker-timer-burst-drops-other-topics-backlog.md),
[broker-timer-burst-exhausts-heap](bugs/broker-timer-burst-exhausts-heap.md),
[broker-timer-burst-refuses-other-topics](bugs/broker-timer-burst-refuses-other-topics.md),
[broker-transaction-list-shows-empty-key](bugs/broker-transaction-list-shows-empty-key.md),
[broker-transaction-list-wrong-waiting-count](bugs/broker-transaction-list-wrong-waiting-count.md),
[cli-empty-key-discards-all-dead-letters](bugs/cli-empty-key-discards-all-dead-letters.md),
[cli-failed-alter-splits-topic](bugs/cli-failed-alter-splits-topic.md),
[cli-failed-output-exits-zero](bugs/cli-failed-output-exits-zero.md),
[cli-interrupted-pipeline-blocks-keys](bugs/cli-interrupted-pipeline-blocks-keys.md),
[cli-locale-and-queue-list-misread](bugs/cli-locale-and-queue-list-misread.md),
[cli-produce-alters-text](bugs/cli-produce-alters-text.md),
[cli-remove-group-reports-excluded-group-removed](bugs/cli-remove-group-reports-excluded-group-removed.md),
[cli-start-fails-for-replacement](bugs/cli-start-fails-for-replacement.md),
[cli-stopped-produce-blocks-keys](bugs/cli-stopped-produce-blocks-keys.md),
[cli-table-prints-control-characters](bugs/cli-table-prints-control-characters.md),
[cli-timer-count-exceeds-range](bugs/cli-timer-count-exceeds-range.md),
[client-busy-virtual-workers-starve-process](bugs/client-busy-virtual-workers-starve-process.md),
[client-close-interrupts-calls-it-started](bugs/client-close-interrupts-calls-it-started.md),
[client-consumer-stalls-after-thread-limit](bugs/client-consumer-stalls-after-thread-limit.md),
[client-dead-letter-leaves-hung-batch-blocked](bugs/client-dead-letter-leaves-hung-batch-blocked.md),
[client-exception-description-stops-consumer](bugs/client-exception-description-stops-consumer.md),
[client-future-timeout-breaks-key-order-and-close](bugs/client-future-timeout-breaks-key-order-and-close.md),
[client-interrupt-ends-blocked-send](bugs/client-interrupt-ends-blocked-send.md),
[client-keyless-sends-return-to-dead-group](bugs/client-keyless-sends-return-to-dead-group.md),
[client-latest-reader-skips-after-partial-start](bugs/client-latest-reader-skips-after-partial-start.md),
[client-ordered-consumer-never-catches-up-after-failures](bugs/client-ordered-consumer-never-catches-up-after-failures.md),
[client-reader-leaks-failed-messages](bugs/client-reader-leaks-failed-messages.md),
[client-reader-polling-starves-fetches](bugs/client-reader-polling-starves-fetches.md),
[client-reset-after-split-overlaps-key](bugs/client-reset-after-split-overlaps-key.md),
[client-reset-names-removed-queue](bugs/client-reset-names-removed-queue.md),
[client-retry-drops-origin-properties](bugs/client-retry-drops-origin-properties.md),
[client-short-close-timeout-interrupts-early](bugs/client-short-close-timeout-interrupts-early.md),
[client-slow-checks-block-free-slots](bugs/client-slow-checks-block-free-slots.md),
[client-spring-after-commit-send-lost](bugs/client-spring-after-commit-send-lost.md),
[client-spring-delivers-rolled-back-postgres-order](bugs/client-spring-delivers-rolled-back-postgres-order.md),
[client-spring-event-listener-send-lost](bugs/client-spring-event-listener-send-lost.md),
[client-spring-guard-misses-other-data-source](bugs/client-spring-guard-misses-other-data-source.md),
[client-spring-lazy-initialization-stalls](bugs/client-spring-lazy-initialization-stalls.md),
[client-spring-lazy-listener-never-starts-after-outage](bugs/client-spring-lazy-listener-never-starts-after-outage.md),
[client-spring-listener-application-exits](bugs/client-spring-listener-application-exits.md),
[client-spring-order-commits-without-message](bugs/client-spring-order-commits-without-message.md),
[client-spring-routing-data-source-loses-messages](bugs/client-spring-routing-data-source-loses-messages.md),
[client-stale-progress-change-applied](bugs/client-stale-progress-change-applied.md),
[client-starvation-probe-blocks-event-loop](bugs/client-starvation-probe-blocks-event-loop.md),
[client-timer-waits-for-prefetched-backlog](bugs/client-timer-waits-for-prefetched-backlog.md),
[client-unclosed-embedded-broker-leaves-jars](bugs/client-unclosed-embedded-broker-leaves-jars.md),
[controller-topics-not-colocated-after-shrink](bugs/controller-topics-not-colocated-after-shrink.md),
[core-pending-timers-stop-drop-topic](bugs/core-pending-timers-stop-drop-topic.md),
[core-restart-expires-released-message](bugs/core-restart-expires-released-message.md),
[damaged-marker-and-last-entry-lose-entry](bugs/damaged-marker-and-last-entry-lose-entry.md),
[growth-blocking-transaction-not-listed](bugs/growth-blocking-transaction-not-listed.md),
[growth-clients-keep-replaced-node](bugs/growth-clients-keep-replaced-node.md),
[growth-dead-letter-add-overlaps-key](bugs/growth-dead-letter-add-overlaps-key.md),
[growth-dead-letter-add-stalls-healthy-group](bugs/growth-dead-letter-add-stalls-healthy-group.md),
[growth-dead-letter-add-stores-copy-and-fails](bugs/growth-dead-letter-add-stores-copy-and-fails.md),
[growth-deleted-subscription-stays](bugs/growth-deleted-subscription-stays.md),
[growth-discarded-dead-letters-return](bugs/growth-discarded-dead-letters-return.md),
[growth-find-misses-overdue-timer](bugs/growth-find-misses-overdue-timer.md),
[growth-forward-reset-cannot-pass-hung-call](bugs/growth-forward-reset-cannot-pass-hung-call.md),
[growth-health-trusts-removed-node](bugs/growth-health-trusts-removed-node.md),
[growth-inheritance-restores-deleted-subscription](bugs/growth-inheritance-restores-deleted-subscription.md),
[growth-latest-reader-skips-after-early-commit](bugs/growth-latest-reader-skips-after-early-commit.md),
[growth-latest-reader-skips-waiting-message](bugs/growth-latest-reader-skips-waiting-message.md),
[growth-mixed-redelivery-delivers-twice](bugs/growth-mixed-redelivery-delivers-twice.md),
[growth-open-transaction-stalls-other-keys](bugs/growth-open-transaction-stalls-other-keys.md),
[growth-redeliver-stalls-all-keys-behind-hung-call](bugs/growth-redeliver-stalls-all-keys-behind-hung-call.md),
[growth-repeated-add-group-adds-second-group](bugs/growth-repeated-add-group-adds-second-group.md),
[growth-repeated-splits-livelock-consumer](bugs/growth-repeated-splits-livelock-consumer.md),
[growth-reset-runs-key-concurrently](bugs/growth-reset-runs-key-concurrently.md),
[growth-reset-to-latest-overlaps-key](bugs/growth-reset-to-latest-overlaps-key.md),
[growth-reset-to-latest-rewinds-before-upgrade](bugs/growth-reset-to-latest-rewinds-before-upgrade.md),
[growth-reset-to-offset-skips-successor-messages](bugs/growth-reset-to-offset-skips-successor-messages.md),
[growth-reset-to-time-skips-waiting-message](bugs/growth-reset-to-time-skips-waiting-message.md),
[growth-split-backlog-misorders-key](bugs/growth-split-backlog-misorders-key.md),
[growth-split-waits-for-finished-group](bugs/growth-split-waits-for-finished-group.md),
[growth-timer-waits-for-other-transaction](bugs/growth-timer-waits-for-other-transaction.md),
[growth-topic-changes-postpone-move](bugs/growth-topic-changes-postpone-move.md),
[grpc-checks-go-to-producers-without-checker](bugs/grpc-checks-go-to-producers-without-checker.md),
[grpc-checks-slow-without-controller](bugs/grpc-checks-slow-without-controller.md),
[grpc-clean-close-dead-letters-unhandled](bugs/grpc-clean-close-dead-letters-unhandled.md),
[grpc-close-hangs-after-node-restart](bugs/grpc-close-hangs-after-node-restart.md),
[grpc-confirmed-ack-discarded-after-pause](bugs/grpc-confirmed-ack-discarded-after-pause.md),
[grpc-crash-loop-never-dead-letters](bugs/grpc-crash-loop-never-dead-letters.md),
[grpc-dead-lettered-fifo-message-handled-late](bugs/grpc-dead-lettered-fifo-message-handled-late.md),
[grpc-distinct-sends-deduplicated](bugs/grpc-distinct-sends-deduplicated.md),
[grpc-elected-stream-gets-no-checks](bugs/grpc-elected-stream-gets-no-checks.md),
[grpc-empty-poll-hides-refused-filter](bugs/grpc-empty-poll-hides-refused-filter.md),
[grpc-epoch-seconds-timer-fires-at-once](bugs/grpc-epoch-seconds-timer-fires-at-once.md),
[grpc-fifo-acks-not-committed-in-time](bugs/grpc-fifo-acks-not-committed-in-time.md),
[grpc-fifo-failure-blocks-other-keys](bugs/grpc-fifo-failure-blocks-other-keys.md),
[grpc-hung-fifo-listener-blocks-other-keys](bugs/grpc-hung-fifo-listener-blocks-other-keys.md),
[grpc-idle-client-pins-queues](bugs/grpc-idle-client-pins-queues.md),
[grpc-isolated-node-keeps-clients](bugs/grpc-isolated-node-keeps-clients.md),
[grpc-large-invisible-message-stops-subscription](bugs/grpc-large-invisible-message-stops-subscription.md),
[grpc-large-message-exhausts-node-heap](bugs/grpc-large-message-exhausts-node-heap.md),
[grpc-lost-response-hides-messages](bugs/grpc-lost-response-hides-messages.md),
[grpc-metadata-timeout-fails-client-start](bugs/grpc-metadata-timeout-fails-client-start.md),
[grpc-native-member-takes-foreign-retry](bugs/grpc-native-member-takes-foreign-retry.md),
[grpc-nodejs-filters-share-connection](bugs/grpc-nodejs-filters-share-connection.md),
[grpc-nodejs-large-body-blocks-consumer](bugs/grpc-nodejs-large-body-blocks-consumer.md),
[grpc-nodejs-large-half-message-never-checked](bugs/grpc-nodejs-large-half-message-never-checked.md),
[grpc-nodejs-retry-delays-in-milliseconds](bugs/grpc-nodejs-retry-delays-in-milliseconds.md),
[grpc-parallel-checks-deadlock-producer](bugs/grpc-parallel-checks-deadlock-producer.md),
[grpc-push-consumer-uses-one-node](bugs/grpc-push-consumer-uses-one-node.md),
[grpc-redelivered-dead-letter-never-arrives](bugs/grpc-redelivered-dead-letter-never-arrives.md),
[grpc-refused-change-erases-handle](bugs/grpc-refused-change-erases-handle.md),
[grpc-refused-filter-displaces-running-one](bugs/grpc-refused-filter-displaces-running-one.md),
[grpc-retry-has-wrong-delivery-timestamp](bugs/grpc-retry-has-wrong-delivery-timestamp.md),
[grpc-retry-invisibility-ends-early](bugs/grpc-retry-invisibility-ends-early.md),
[grpc-retry-of-other-topic-never-arrives](bugs/grpc-retry-of-other-topic-never-arrives.md),
[grpc-retry-shortens-check-immunity](bugs/grpc-retry-shortens-check-immunity.md),
[grpc-stale-filter-skips-messages](bugs/grpc-stale-filter-skips-messages.md),
[history-fast-clock-delays-retries](bugs/history-fast-clock-delays-retries.md),
[history-grpc-silent-consumer-holds-timers](bugs/history-grpc-silent-consumer-holds-timers.md),
[history-grpc-unreachable-node-keeps-queues](bugs/history-grpc-unreachable-node-keeps-queues.md),
[history-other-group-outage-drops-backlog](bugs/history-other-group-outage-drops-backlog.md),
[history-redelivered-letter-dropped-by-quota](bugs/history-redelivered-letter-dropped-by-quota.md),
[history-remoting-paused-consumer-keeps-queues](bugs/history-remoting-paused-consumer-keeps-queues.md),
[history-three-groups-report-false-outage](bugs/history-three-groups-report-false-outage.md),
[history-waiting-message-expires-after-split](bugs/history-waiting-message-expires-after-split.md),
[keyless-sends-stay-with-full-group](bugs/keyless-sends-stay-with-full-group.md),
[migration-aborts-at-first-route-query](bugs/migration-aborts-at-first-route-query.md),
[migration-cannot-verify-certificates](bugs/migration-cannot-verify-certificates.md),
[migration-drops-fifo-group-setting](bugs/migration-drops-fifo-group-setting.md),
[migration-early-enter-confirms-switch](bugs/migration-early-enter-confirms-switch.md),
[migration-exceeds-backlog-quota](bugs/migration-exceeds-backlog-quota.md),
[migration-loses-attempt-count](bugs/migration-loses-attempt-count.md),
[migration-misses-late-timers](bugs/migration-misses-late-timers.md),
[migration-omits-added-queues](bugs/migration-omits-added-queues.md),
[migration-omits-dead-letters](bugs/migration-omits-dead-letters.md),
[migration-omits-pop-messages](bugs/migration-omits-pop-messages.md),
[migration-retry-arrives-early](bugs/migration-retry-arrives-early.md),
[migration-skips-messages-after-source-failover](bugs/migration-skips-messages-after-source-failover.md),
[mqadmin-reset-after-split-overlaps-key](bugs/mqadmin-reset-after-split-overlaps-key.md),
[namespaces-share-topics](bugs/namespaces-share-topics.md),
[open-transaction-stops-other-topics-expiry](bugs/open-transaction-stops-other-topics-expiry.md),
[outside-grpc-two-topic-consumer-falls-behind](bugs/outside-grpc-two-topic-consumer-falls-behind.md),
[outside-large-properties-never-dead-lettered](bugs/outside-large-properties-never-dead-lettered.md),
[outside-remoting-new-group-skips-after-start](bugs/outside-remoting-new-group-skips-after-start.md),
[outside-remoting-skips-long-dead-letter-topic](bugs/outside-remoting-skips-long-dead-letter-topic.md),
[overload-delays-light-client](bugs/overload-delays-light-client.md),
[raft-disk-stall-not-logged](bugs/raft-disk-stall-not-logged.md),
[raft-paused-follower-stalls-commits](bugs/raft-paused-follower-stalls-commits.md),
[raft-read-error-ends-start](bugs/raft-read-error-ends-start.md),
[raft-slow-leader-link-never-fails-over](bugs/raft-slow-leader-link-never-fails-over.md),
[readyz-ignores-lag-after-pause](bugs/readyz-ignores-lag-after-pause.md),
[recovery-backup-copies-diverged-replica](bugs/recovery-backup-copies-diverged-replica.md),
[recovery-backup-leftovers-block-later-backups](bugs/recovery-backup-leftovers-block-later-backups.md),
[recovery-backup-loses-retried-messages](bugs/recovery-backup-loses-retried-messages.md),
[recovery-discard-log-leaves-no-leader](bugs/recovery-discard-log-leaves-no-leader.md),
[recovery-elected-rebuilt-node-hides-unverified-copy](bugs/recovery-elected-rebuilt-node-hides-unverified-copy.md),
[recovery-late-restored-node-freezes-topology](bugs/recovery-late-restored-node-freezes-topology.md),
[recovery-latest-member-skips-after-restore](bugs/recovery-latest-member-skips-after-restore.md),
[recovery-low-rate-backup-never-ends](bugs/recovery-low-rate-backup-never-ends.md),
[recovery-member-stalls-after-restore-of-split-topic](bugs/recovery-member-stalls-after-restore-of-split-topic.md),
[recovery-promoted-controller-awaits-removed-group](bugs/recovery-promoted-controller-awaits-removed-group.md),
[recovery-promotion-at-format-1-skips-messages](bugs/recovery-promotion-at-format-1-skips-messages.md),
[recovery-promotion-refused-by-unready-leader](bugs/recovery-promotion-refused-by-unready-leader.md),
[recovery-promotion-reverts-other-groups-address](bugs/recovery-promotion-reverts-other-groups-address.md),
[recovery-promotion-selects-electing-group](bugs/recovery-promotion-selects-electing-group.md),
[recovery-restore-exceeds-relocation-limit](bugs/recovery-restore-exceeds-relocation-limit.md),
[recovery-restored-group-reuses-subscription-sequences](bugs/recovery-restored-group-reuses-subscription-sequences.md),
[recovery-returning-node-erases-abandoned-entries](bugs/recovery-returning-node-erases-abandoned-entries.md),
[recovery-split-loses-relocated-transaction](bugs/recovery-split-loses-relocated-transaction.md),
[recovery-verify-backup-skips-older-backups](bugs/recovery-verify-backup-skips-older-backups.md),
[remoting-4-failover-replays-sealed-queue](bugs/remoting-4-failover-replays-sealed-queue.md),
[remoting-4-refused-batch-delivered](bugs/remoting-4-refused-batch-delivered.md),
[remoting-abandoned-pull-swallows-reset](bugs/remoting-abandoned-pull-swallows-reset.md),
[remoting-after-native-replays-part-of-key](bugs/remoting-after-native-replays-part-of-key.md),
[remoting-blocked-consumer-ignores-reset](bugs/remoting-blocked-consumer-ignores-reset.md),
[remoting-broadcast-reset-refuses-sends](bugs/remoting-broadcast-reset-refuses-sends.md),
[remoting-broadcast-skips-after-start-on-split-topic](bugs/remoting-broadcast-skips-after-start-on-split-topic.md),
[remoting-drain-skips-producer-without-session](bugs/remoting-drain-skips-producer-without-session.md),
[remoting-fast-clock-ends-check-immunity](bugs/remoting-fast-clock-ends-check-immunity.md),
[remoting-fence-duplicates-forwarded-timers](bugs/remoting-fence-duplicates-forwarded-timers.md),
[remoting-filtered-orderly-consumer-late-after-split](bugs/remoting-filtered-orderly-consumer-late-after-split.md),
[remoting-finished-predecessor-blocks-locks](bugs/remoting-finished-predecessor-blocks-locks.md),
[remoting-follower-commit-undoes-reset](bugs/remoting-follower-commit-undoes-reset.md),
[remoting-forwarded-send-stored-late](bugs/remoting-forwarded-send-stored-late.md),
[remoting-heavy-producer-starves-light-one](bugs/remoting-heavy-producer-starves-light-one.md),
[remoting-ignored-commit-succeeds](bugs/remoting-ignored-commit-succeeds.md),
[remoting-invalid-group-stops-other-consumers](bugs/remoting-invalid-group-stops-other-consumers.md),
[remoting-key-lookup-misses-order-key](bugs/remoting-key-lookup-misses-order-key.md),
[remoting-lite-pull-before-heartbeat-skips-successor](bugs/remoting-lite-pull-before-heartbeat-skips-successor.md),
[remoting-lite-pull-retry-undoes-dead-letter](bugs/remoting-lite-pull-retry-undoes-dead-letter.md),
[remoting-lite-pull-skips-after-start](bugs/remoting-lite-pull-skips-after-start.md),
[remoting-lite-pull-undoes-reset](bugs/remoting-lite-pull-undoes-reset.md),
[remoting-migrated-timers-early](bugs/remoting-migrated-timers-early.md),
[remoting-migrated-timers-reordered](bugs/remoting-migrated-timers-reordered.md),
[remoting-migration-delivers-recalled-timers](bugs/remoting-migration-delivers-recalled-timers.md),
[remoting-migration-drops-timers-with-one-id](bugs/remoting-migration-drops-timers-with-one-id.md),
[remoting-mqadmin-4-cluster-list-throws](bugs/remoting-mqadmin-4-cluster-list-throws.md),
[remoting-mqadmin-reset-after-split-reorders](bugs/remoting-mqadmin-reset-after-split-reorders.md),
[remoting-new-group-stalls-without-controller](bugs/remoting-new-group-stalls-without-controller.md),
[remoting-one-way-sends-spread-outage](bugs/remoting-one-way-sends-spread-outage.md),
[remoting-orderly-broadcast-stalls](bugs/remoting-orderly-broadcast-stalls.md),
[remoting-overdue-timer-store-time](bugs/remoting-overdue-timer-store-time.md),
[remoting-paused-producer-stalls-checks](bugs/remoting-paused-producer-stalls-checks.md),
[remoting-pull-consumer-moved-after-finished-reset](bugs/remoting-pull-consumer-moved-after-finished-reset.md),
[remoting-range-query-undoes-restore](bugs/remoting-range-query-undoes-restore.md),
[remoting-recall-cancels-acknowledged-timer](bugs/remoting-recall-cancels-acknowledged-timer.md),
[remoting-recall-cancels-evicted-timer](bugs/remoting-recall-cancels-evicted-timer.md),
[remoting-recall-cancels-overlapping-timer](bugs/remoting-recall-cancels-overlapping-timer.md),
[remoting-recall-stops-after-eight-candidates](bugs/remoting-recall-stops-after-eight-candidates.md),
[remoting-recall-waits-for-controller](bugs/remoting-recall-waits-for-controller.md),
[remoting-refused-group-deletion-erases-offsets](bugs/remoting-refused-group-deletion-erases-offsets.md),
[remoting-remove-group-fails-sends](bugs/remoting-remove-group-fails-sends.md),
[remoting-repeated-copy-restarts-attempts](bugs/remoting-repeated-copy-restarts-attempts.md),
[remoting-replay-after-split-reordered](bugs/remoting-replay-after-split-reordered.md),
[remoting-republish-sends-to-wrong-topic](bugs/remoting-republish-sends-to-wrong-topic.md),
[remoting-restart-skips-other-members-tags](bugs/remoting-restart-skips-other-members-tags.md),
[remoting-restarted-client-with-slow-clock-refused](bugs/remoting-restarted-client-with-slow-clock-refused.md),
[remoting-resumed-orderly-member-leaves-gap](bugs/remoting-resumed-orderly-member-leaves-gap.md),
[remoting-search-by-time-skips-later-messages](bugs/remoting-search-by-time-skips-later-messages.md),
[remoting-second-member-undoes-restore-reset](bugs/remoting-second-member-undoes-restore-reset.md),
[remoting-seek-after-old-reset-skips](bugs/remoting-seek-after-old-reset-skips.md),
[remoting-send-window-spreads-outage](bugs/remoting-send-window-spreads-outage.md),
[remoting-shared-client-broadcast-skips-new-topic](bugs/remoting-shared-client-broadcast-skips-new-topic.md),
[remoting-split-starves-lite-pull](bugs/remoting-split-starves-lite-pull.md),
[restore-controller-awaits-added-group](bugs/restore-controller-awaits-added-group.md),
[restore-controller-member-diverges](bugs/restore-controller-member-diverges.md),
[restore-draining-group-starts-second-controller](bugs/restore-draining-group-starts-second-controller.md),
[restore-fast-clock-freezes-topology](bugs/restore-fast-clock-freezes-topology.md),
[restore-marks-running-group-removed](bugs/restore-marks-running-group-removed.md),
[restore-old-backup-cannot-abandon-group](bugs/restore-old-backup-cannot-abandon-group.md),
[restore-promotion-prefers-backup-to-survivor](bugs/restore-promotion-prefers-backup-to-survivor.md),
[restore-reused-queue-id-keeps-old-queue](bugs/restore-reused-queue-id-keeps-old-queue.md),
[restore-second-group-restore-ignores-addresses](bugs/restore-second-group-restore-ignores-addresses.md),
[restore-send-refused-as-deleted](bugs/restore-send-refused-as-deleted.md),
[restore-send-stored-in-other-topic](bugs/restore-send-stored-in-other-topic.md),
[restore-start-omits-removed-group](bugs/restore-start-omits-removed-group.md),
[restore-trusts-removed-node](bugs/restore-trusts-removed-node.md),
[rollback-repeats-controller-term](bugs/rollback-repeats-controller-term.md),
[security-accepted-host-name-fails-tls](bugs/security-accepted-host-name-fails-tls.md),
[security-certificate-metric-ignores-authority](bugs/security-certificate-metric-ignores-authority.md),
[security-deleted-credential-returns-after-crash](bugs/security-deleted-credential-returns-after-crash.md),
[security-deleted-grpc-credential-keeps-receiving](bugs/security-deleted-grpc-credential-keeps-receiving.md),
[security-message-quota-overdraft-blocks-sends](bugs/security-message-quota-overdraft-blocks-sends.md),
[security-native-check-ignores-topic-permission](bugs/security-native-check-ignores-topic-permission.md),
[security-one-tag-expression-stops-node](bugs/security-one-tag-expression-stops-node.md),
[security-one-zstd-message-stops-node](bugs/security-one-zstd-message-stops-node.md),
[security-producer-retries-wrong-credential](bugs/security-producer-retries-wrong-credential.md),
[security-quotas-not-enforced](bugs/security-quotas-not-enforced.md),
[security-remoting-heartbeat-stops-node](bugs/security-remoting-heartbeat-stops-node.md),
[security-request-quota-delays-deliveries](bugs/security-request-quota-delays-deliveries.md),
[security-unauthenticated-remoting-headers-stop-node](bugs/security-unauthenticated-remoting-headers-stop-node.md),
[security-unverified-dead-letter-reaches-any-topic](bugs/security-unverified-dead-letter-reaches-any-topic.md),
[security-valid-credential-terminates-consumers](bugs/security-valid-credential-terminates-consumers.md),
[security-yaml-tilde-and-alias-misread](bugs/security-yaml-tilde-and-alias-misread.md),
[server-connections-exhaust-descriptors](bugs/server-connections-exhaust-descriptors.md),
[server-relays-exhaust-descriptors](bugs/server-relays-exhaust-descriptors.md),
[spring-cancelled-savepoint-loses-batch](bugs/spring-cancelled-savepoint-loses-batch.md),
[spring-guard-exhausts-pool-after-outage](bugs/spring-guard-exhausts-pool-after-outage.md),
[stock-client-clock-drift-refuses-sends](bugs/stock-client-clock-drift-refuses-sends.md),
[storage-backlog-copy-refuses-sends](bugs/storage-backlog-copy-refuses-sends.md),
[storage-bad-block-in-metadata-stops-node](bugs/storage-bad-block-in-metadata-stops-node.md),
[storage-brief-full-leader-disk-erases-history](bugs/storage-brief-full-leader-disk-erases-history.md),
[storage-compacted-read-error-never-repaired](bugs/storage-compacted-read-error-never-repaired.md),
[storage-crash-leaves-log-undeletable](bugs/storage-crash-leaves-log-undeletable.md),
[storage-damaged-queue-stalls-other-queues](bugs/storage-damaged-queue-stalls-other-queues.md),
[storage-damaged-range-not-released-election-storm](bugs/storage-damaged-range-not-released-election-storm.md),
[storage-deleted-reserve-is-not-restored](bugs/storage-deleted-reserve-is-not-restored.md),
[storage-deleted-segment-stops-node](bugs/storage-deleted-segment-stops-node.md),
[storage-directory-sync-enospc-stops-node](bugs/storage-directory-sync-enospc-stops-node.md),
[storage-failed-sync-acknowledged-after-restart](bugs/storage-failed-sync-acknowledged-after-restart.md),
[storage-large-message-deposes-leaders](bugs/storage-large-message-deposes-leaders.md),
[storage-lowered-disk-budget-refuses-sends](bugs/storage-lowered-disk-budget-refuses-sends.md),
[storage-missing-index-file-blocks-snapshot](bugs/storage-missing-index-file-blocks-snapshot.md),
[storage-one-enospc-erases-history](bugs/storage-one-enospc-erases-history.md),
[storage-rebuild-discards-last-copy](bugs/storage-rebuild-discards-last-copy.md),
[storage-rebuild-exceeds-disk-budget](bugs/storage-rebuild-exceeds-disk-budget.md),
[storage-slow-fsync-election-livelock](bugs/storage-slow-fsync-election-livelock.md),
[storage-snapshot-fills-disk-and-never-ends](bugs/storage-snapshot-fills-disk-and-never-ends.md),
[storage-snapshot-never-ends-on-slow-link](bugs/storage-snapshot-never-ends-on-slow-link.md),
[storage-split-log-never-freed](bugs/storage-split-log-never-freed.md),
[storage-start-fails-on-full-btrfs](bugs/storage-start-fails-on-full-btrfs.md),
[storage-timer-body-write-error-ignored](bugs/storage-timer-body-write-error-ignored.md),
[storage-verify-fails-during-split](bugs/storage-verify-fails-during-split.md),
[storage-vote-saves-accumulate](bugs/storage-vote-saves-accumulate.md),
[test-ports-collide](bugs/test-ports-collide.md),
[two-dead-letters-of-one-message](bugs/two-dead-letters-of-one-message.md),
[upgrade-large-copy-exceeds-released-limit](bugs/upgrade-large-copy-exceeds-released-limit.md),
[upgrade-promoted-group-needs-controller-at-later-failover](bugs/upgrade-promoted-group-needs-controller-at-later-failover.md),
[upgrade-remove-group-stops-old-nodes](bugs/upgrade-remove-group-stops-old-nodes.md),
[upgrade-restored-group-refuses-clients](bugs/upgrade-restored-group-refuses-clients.md).
