# Open problems

The state of 0.3.0, which is not released. "By reading" marks what no run has confirmed. Independent models reproduced 147 bugs in 0.2.0, and over 100 more
while those were being fixed. [runs-0.2.md](runs-0.2.md) has the speed of 0.2.0, including its unexplained stalls at high rates, and [fix-costs.md](fix-costs.md) what the fixes cost.

## Open bugs

Each has a test that is expected to fail.

| Bug | State |
|---|---|
| [rollback-without-witness-loses-entries](bug-rollback-without-witness-loses-entries.md) | Open after a failed attempt |
| [storage-stale-block-served-as-another-message](bug-storage-stale-block-served-as-another-message.md) | Partly fixed |
| [remoting-recreated-topic-skipped](bug-remoting-recreated-topic-skipped.md) | Partly fixed |
| [remoting-broadcast-skips-after-restore](bug-remoting-broadcast-skips-after-restore.md) | Partly fixed; shares the test of the previous bug |
| [history-recalled-timer-delivered](bug-history-recalled-timer-delivered.md) | Partly fixed, and a further attempt failed |
| [retried-stock-send-stored-twice](bug-retried-stock-send-stored-twice.md) | Partly fixed |
| [grpc-stale-fifo-copies](bug-grpc-stale-fifo-copies.md) | Partly fixed |
| [remoting-growth-reorders-selectors-and-broadcasts](bug-remoting-growth-reorders-selectors-and-broadcasts.md) | Selectors have no fix; broadcast order is open without an attempt |
| [growth-commit-order-waits-after-split](bug-growth-commit-order-waits-after-split.md) | Open without an attempt |
| [growth-timer-overlaps-key-across-seal](bug-growth-timer-overlaps-key-across-seal.md) | Partly fixed |
| [core-redelivery-overlaps-key-in-drop-topic](bug-core-redelivery-overlaps-key-in-drop-topic.md) | Partly fixed |
| [broker-slow-clock-expires-new-data](bug-broker-slow-clock-expires-new-data.md) | Partly fixed |
| [security-deleted-credential-returns-after-crash](bug-security-deleted-credential-returns-after-crash.md) | Partly fixed |
| [security-trial-restore-drops-authentication](bug-security-trial-restore-drops-authentication.md) | Partly fixed |
| [recovery-promotion-drops-added-group](bug-recovery-promotion-drops-added-group.md) | Partly fixed |
| [growth-open-transaction-exhausts-quota](bug-growth-open-transaction-exhausts-quota.md) | Partly fixed |
| [remoting-open-transaction-blocks-other-keys](bug-remoting-open-transaction-blocks-other-keys.md) | Partly fixed; its file shows why the rest has no fix |
| [remoting-timers-wait-for-route-query](bug-remoting-timers-wait-for-route-query.md) | Partly fixed |
| [remoting-new-queues-wait-for-rebalance](bug-remoting-new-queues-wait-for-rebalance.md) | Partly fixed; shares the test of the previous bug |
| [grpc-simple-consumer-waits-for-silent-node](bug-grpc-simple-consumer-waits-for-silent-node.md) | Partly fixed |
| [core-btrfs-start-fails-after-reserve](bug-core-btrfs-start-fails-after-reserve.md) | Open without an attempt |
| [outside-remoting-restarted-producer-gets-no-checks](bug-outside-remoting-restarted-producer-gets-no-checks.md) | Open without an attempt |
| [outside-remoting-vip-channel-fails](bug-outside-remoting-vip-channel-fails.md) | Fixed for producers; open after a failed attempt for consumers |
| [remoting-lite-pull-commit-ignored-after-replay](bug-remoting-lite-pull-commit-ignored-after-replay.md) | Partly fixed |

## Fixed, with a remaining case

The first case passes. The bug's file names a further one, mostly by reading, that has no test.

[broker-copied-start-skips-under-skew](bug-broker-copied-start-skips-under-skew.md),
[broker-deleted-topic-keeps-disk-space](bug-broker-deleted-topic-keeps-disk-space.md),
[broker-invented-timer-handle-accepted](bug-broker-invented-timer-handle-accepted.md),
[broker-slow-consumers-delay-other-timers](bug-broker-slow-consumers-delay-other-timers.md),
[client-spring-after-commit-send-lost](bug-client-spring-after-commit-send-lost.md),
[growth-blocking-transaction-not-listed](bug-growth-blocking-transaction-not-listed.md),
[growth-dead-letter-add-stores-copy-and-fails](bug-growth-dead-letter-add-stores-copy-and-fails.md),
[growth-latest-start-skips-waiting-message](bug-growth-latest-start-skips-waiting-message.md),
[history-refused-send-delivered](bug-history-refused-send-delivered.md),
[outside-deleted-topic-retries-reach-new-topic](bug-outside-deleted-topic-retries-reach-new-topic.md),
[outside-remoting-broadcast-skips-new-topic](bug-outside-remoting-broadcast-skips-new-topic.md),
[raft-manifest-exceeds-frame](bug-raft-manifest-exceeds-frame.md),
[recovery-returning-node-erases-abandoned-entries](bug-recovery-returning-node-erases-abandoned-entries.md),
[remoting-calls-share-transaction](bug-remoting-calls-share-transaction.md),
[remoting-delayed-send-stored-late](bug-remoting-delayed-send-stored-late.md),
[remoting-mqadmin-reset-after-split-reorders](bug-remoting-mqadmin-reset-after-split-reorders.md),
[remoting-restarted-client-with-slow-clock-refused](bug-remoting-restarted-client-with-slow-clock-refused.md),
[remoting-restarted-consumer-cannot-unlock](bug-remoting-restarted-consumer-cannot-unlock.md),
[restore-draining-group-starts-second-controller](bug-restore-draining-group-starts-second-controller.md),
[restore-stale-group-acknowledges-lost-sends](bug-restore-stale-group-acknowledges-lost-sends.md),
[security-peer-handshakes-slow-replica](bug-security-peer-handshakes-slow-replica.md),
[storage-lowered-disk-budget-refuses-sends](bug-storage-lowered-disk-budget-refuses-sends.md),
[storage-rebuild-exceeds-disk-budget](bug-storage-rebuild-exceeds-disk-budget.md).

## Older bugs

| Ids | Subject | State |
|---|---|---|
| K2, K5, K7, K12, K14, K23, K25 | Remoting delays by one clock; an unverified rebuilt node; damaged markers; a missed subscription; namespaces; timers fill the disk; a replay's quota | Fixed |
| K4, K17, K31, K32, K33 | Stock sends stored late; invented handles; a catch-up's disk use; peer handshakes; forged dead letters | Fixed, with a remaining case. An unverified dead letter's content cannot be checked |
| K1, K3, K8, K9, K10, K18 | Stock sends stored twice; stale gRPC FIFO copies; timers at a split; Remoting order across growth, and offsets after a restore; late timers of stock consumers | Partly fixed; see above. A gRPC FIFO consumer is also still slow on one key, which only the [independent check](independent-check.md) shows |
| K6 | A rollback without a witness | Open after a failed attempt |
| K11, K13, K15, K16 | Starts at the latest; old clients and nodes; searches that omit messages; the migration's limits | Fixed: clock skew, nodes that are too old, the search by time (by reading), and the migration's omissions. Not tried: K11's Remoting clauses, 1,023 queue generations, and the 5 s scan of `KEYS` |
| K19 to K22 | Late native timers: two simulator seeds, overlapping faults, repeated crashes and stalled disks | Not tried. On saturated cores under faults, native timers were 5 to 18 s late, and not all were traced |
| K24, K26 to K30 | Refusals during compaction or a group's outage; unfair overload; partly cut-off Remoting members; hung calls | Not tried, except that K29's 50 s are now 30, and a brief outage no longer refuses other groups' sends |
| K34 | Secrets in the clear, revocation and replays | No change; [security-limits.md](security-limits.md) has the reasons |
| V1 to V4 | [The console](bug-console-reports.md) | Fixed |
| W1 to W3 | Tests that hang or fail by chance | Fixed, except as listed below |
| W4 to W6 | Weakened checks of stock clients, and of the simulator's timer bound | Restored. The simulator still checks I3 on no snapshot receiver after a flipped bit |
| W7, W8 | Checks after a seal and of long replays; untested cases | `compare-peers` is strict for Pomelo, and migration scenarios run in CI. The rest is not tried |
| C1 to C20, L1 to L39 | Contradictions and caveats in the documents | Sorted in [caveats.md](caveats.md) |

## Unconfirmed

- U2, U4 to U9, U13, U14, U16, U17 and U20, and parts of U1, U3, U10, U12 and U19, were reproduced, and are among the named bugs. A retry that passes a later filter (U3) is intended.
  The recursion of U12, and U18, were removed by reading.
- Not reproduced: U1's lost retries, in six loaded migrations with leader kills.
- Not tried: unaccounted memory (U11), lateness on saturated machines (U15), an unclosed `EmbeddedBroker` (U19), and pings of gRPC clients other than Java's and Node.js's.
- By reading, in the core: `transaction list` shows an empty key for an unreadable record; retries may have 48 KiB of properties without a check of the format version; a split during a reset may leave a gap;
  a `drop` topic can be refused on disks at 95% of the budget; and redelivering letters of a `drop` topic together with others may deliver some twice.
- By reading, in the connectors: a tool's `updateConsumeOffset` on a locked queue succeeds without effect, and one topic's waiting gRPC retries may stall another topic.
- Seen once: a paused lite-pull consumer that sought after a reset received nothing; a snapshot's sender lost its checkpoint, and logged a false `CorruptionException`;
  and at format version 2, a start at the latest and a reset each left gaps under faults.

## Checks that are missing

- On 41f3c417, 140 of the 147 reproducers passed. Five showed their bug, of which grpc-idle-client-pins-queues and security-message-quota-overdraft-blocks-sends have passed since. Two end in a harness error,
  because they reject a fix. `LostWriteTest` replaces that of storage-stale-block-served-as-another-message. That of storage-snapshot-fills-disk-and-never-ends exceeds the new limit on timers, and passes with a
  `--backlog-quota` for their topic; no second reader has checked that. The scripts of the 73 bugs that were found next are lost, and only their tests remain.
- 500 new simulator seeds, and 300 with growth, passed on 41f3c417. There is no run of 10,000, and no data fixture of format version 3.
- No independent attempt was made to break the fixes of the migration, of Remoting sends, of quotas and disk budgets, of snapshot manifests, or those that answered such attempts.
- Many tests of Remoting offsets and of memory limits, three of send quotas, and that of a lowered disk budget were not run without their fixes. The fix of
  [the migration's certificates](bug-migration-cannot-verify-certificates.md) has no test, and that of [a promotion's refusal](bug-recovery-promotion-refused-by-unready-leader.md) no deterministic one.
- Rolling upgrades from 0.1.0 and 0.2.0 had no violation and no failed send on ad5cc537, but only at 2,000 messages/s on one group.
- `MigrationTest`, which is outside CI, reports late timers on four cores, as it did before the fixes.
- [test-changes.md](test-changes.md) lists the tests that became weaker.
- `OverloadScenarioTest.overloadWithOneFollowerDownKeepsGoodputAndPunctuality` passes with its seed, but 2 of 6 seeds exceed its limit. Smaller commit windows lost goodput.
- Some Remoting tests [fail on an overloaded machine](bug-remoting-tests-fail-under-load.md). `orderlyConsumerDeadLettersAfterItsLastAttempt` got two dead letters in 2 of 120 such runs, probably by K1.

## Fixed

[broadcast-sequence-test-fills-sealed-queue](bug-broadcast-sequence-test-fills-sealed-queue.md),
[broker-clock-step-expires-sessions](bug-broker-clock-step-expires-sessions.md),
[broker-deleted-message-located-in-new-queue](bug-broker-deleted-message-located-in-new-queue.md),
[broker-pending-timers-fill-disk](bug-broker-pending-timers-fill-disk.md),
[cli-start-fails-for-replacement](bug-cli-start-fails-for-replacement.md),
[cli-timer-count-exceeds-range](bug-cli-timer-count-exceeds-range.md),
[core-pending-timers-stop-drop-topic](bug-core-pending-timers-stop-drop-topic.md),
[core-restart-expires-released-message](bug-core-restart-expires-released-message.md),
[damaged-marker-and-last-entry-lose-entry](bug-damaged-marker-and-last-entry-lose-entry.md),
[growth-inheritance-restores-deleted-subscription](bug-growth-inheritance-restores-deleted-subscription.md),
[growth-latest-reader-skips-after-early-commit](bug-growth-latest-reader-skips-after-early-commit.md),
[growth-latest-reader-skips-waiting-message](bug-growth-latest-reader-skips-waiting-message.md),
[growth-topic-changes-postpone-move](bug-growth-topic-changes-postpone-move.md),
[grpc-checks-go-to-producers-without-checker](bug-grpc-checks-go-to-producers-without-checker.md),
[grpc-clean-close-dead-letters-unhandled](bug-grpc-clean-close-dead-letters-unhandled.md),
[grpc-crash-loop-never-dead-letters](bug-grpc-crash-loop-never-dead-letters.md),
[grpc-elected-stream-gets-no-checks](bug-grpc-elected-stream-gets-no-checks.md),
[grpc-empty-poll-hides-refused-filter](bug-grpc-empty-poll-hides-refused-filter.md),
[grpc-hung-fifo-listener-blocks-other-keys](bug-grpc-hung-fifo-listener-blocks-other-keys.md),
[grpc-idle-client-pins-queues](bug-grpc-idle-client-pins-queues.md),
[grpc-metadata-timeout-fails-client-start](bug-grpc-metadata-timeout-fails-client-start.md),
[history-other-group-outage-drops-backlog](bug-history-other-group-outage-drops-backlog.md),
[history-redelivered-letter-dropped-by-quota](bug-history-redelivered-letter-dropped-by-quota.md),
[history-three-groups-report-false-outage](bug-history-three-groups-report-false-outage.md),
[history-waiting-message-expires-after-split](bug-history-waiting-message-expires-after-split.md),
[migration-cannot-verify-certificates](bug-migration-cannot-verify-certificates.md),
[migration-exceeds-backlog-quota](bug-migration-exceeds-backlog-quota.md),
[migration-loses-attempt-count](bug-migration-loses-attempt-count.md),
[migration-misses-late-timers](bug-migration-misses-late-timers.md),
[migration-omits-added-queues](bug-migration-omits-added-queues.md),
[migration-omits-dead-letters](bug-migration-omits-dead-letters.md),
[migration-omits-pop-messages](bug-migration-omits-pop-messages.md),
[namespaces-share-topics](bug-namespaces-share-topics.md),
[recovery-promoted-controller-awaits-removed-group](bug-recovery-promoted-controller-awaits-removed-group.md),
[recovery-promotion-refused-by-unready-leader](bug-recovery-promotion-refused-by-unready-leader.md),
[recovery-restored-group-reuses-subscription-sequences](bug-recovery-restored-group-reuses-subscription-sequences.md),
[remoting-abandoned-pull-swallows-reset](bug-remoting-abandoned-pull-swallows-reset.md),
[remoting-broadcast-reset-refuses-sends](bug-remoting-broadcast-reset-refuses-sends.md),
[remoting-lite-pull-before-heartbeat-skips-successor](bug-remoting-lite-pull-before-heartbeat-skips-successor.md),
[remoting-mqadmin-4-cluster-list-throws](bug-remoting-mqadmin-4-cluster-list-throws.md),
[remoting-overdue-timer-store-time](bug-remoting-overdue-timer-store-time.md),
[remoting-pull-consumer-moved-after-finished-reset](bug-remoting-pull-consumer-moved-after-finished-reset.md),
[remoting-range-query-undoes-restore](bug-remoting-range-query-undoes-restore.md),
[remoting-repeated-copy-restarts-attempts](bug-remoting-repeated-copy-restarts-attempts.md),
[remoting-resumed-orderly-member-leaves-gap](bug-remoting-resumed-orderly-member-leaves-gap.md),
[remoting-search-by-time-skips-later-messages](bug-remoting-search-by-time-skips-later-messages.md),
[remoting-seek-after-old-reset-skips](bug-remoting-seek-after-old-reset-skips.md),
[remoting-shared-client-broadcast-skips-new-topic](bug-remoting-shared-client-broadcast-skips-new-topic.md),
[restore-controller-member-diverges](bug-restore-controller-member-diverges.md),
[restore-marks-running-group-removed](bug-restore-marks-running-group-removed.md),
[restore-promotion-prefers-backup-to-survivor](bug-restore-promotion-prefers-backup-to-survivor.md),
[restore-second-group-restore-ignores-addresses](bug-restore-second-group-restore-ignores-addresses.md),
[restore-trusts-removed-node](bug-restore-trusts-removed-node.md),
[security-message-quota-overdraft-blocks-sends](bug-security-message-quota-overdraft-blocks-sends.md),
[security-unverified-dead-letter-reaches-any-topic](bug-security-unverified-dead-letter-reaches-any-topic.md),
[storage-crash-leaves-log-undeletable](bug-storage-crash-leaves-log-undeletable.md),
[storage-damaged-range-not-released-election-storm](bug-storage-damaged-range-not-released-election-storm.md),
[storage-deleted-reserve-is-not-restored](bug-storage-deleted-reserve-is-not-restored.md),
[storage-missing-index-file-blocks-snapshot](bug-storage-missing-index-file-blocks-snapshot.md),
[storage-one-enospc-erases-history](bug-storage-one-enospc-erases-history.md),
[storage-start-fails-on-full-btrfs](bug-storage-start-fails-on-full-btrfs.md),
[test-ports-collide](bug-test-ports-collide.md),
[two-dead-letters-of-one-message](bug-two-dead-letters-of-one-message.md),
[upgrade-remove-group-stops-old-nodes](bug-upgrade-remove-group-stops-old-nodes.md),
[restore-added-group-acknowledges-lost-sends](bug-restore-added-group-acknowledges-lost-sends.md),
[restore-controller-awaits-added-group](bug-restore-controller-awaits-added-group.md),
[broker-leader-change-ends-replay-allowance](bug-broker-leader-change-ends-replay-allowance.md),
[broker-new-leader-applies-stale-capacity](bug-broker-new-leader-applies-stale-capacity.md),
[broker-repeated-deletions-keep-disk-space](bug-broker-repeated-deletions-keep-disk-space.md),
[broker-temporary-files-drop-unconsumed-messages](bug-broker-temporary-files-drop-unconsumed-messages.md),
[storage-rebuild-discards-last-copy](bug-storage-rebuild-discards-last-copy.md),
[alerts-election-burst-not-counted](bug-alerts-election-burst-not-counted.md),
[alerts-lost-group-raises-no-critical-alert](bug-alerts-lost-group-raises-no-critical-alert.md),
[backup-accepts-misplaced-index-block](bug-backup-accepts-misplaced-index-block.md),
[broker-check-has-empty-key-after-damage](bug-broker-check-has-empty-key-after-damage.md),
[broker-commit-evicts-dead-letter-acknowledgement](bug-broker-commit-evicts-dead-letter-acknowledgement.md),
[broker-fast-leader-clock-stamps-future](bug-broker-fast-leader-clock-stamps-future.md),
[broker-foreign-file-expires-all-history](bug-broker-foreign-file-expires-all-history.md),
[broker-large-message-fan-out-stops-node](bug-broker-large-message-fan-out-stops-node.md),
[broker-old-timer-expires-all-history](bug-broker-old-timer-expires-all-history.md),
[broker-one-unread-message-expires-most-history](bug-broker-one-unread-message-expires-most-history.md),
[broker-open-transactions-refuse-plain-sends](bug-broker-open-transactions-refuse-plain-sends.md),
[broker-overload-starves-large-send](bug-broker-overload-starves-large-send.md),
[broker-quota-ignores-smaller-file-system](bug-broker-quota-ignores-smaller-file-system.md),
[broker-redelivered-letter-lost-after-filter-change](bug-broker-redelivered-letter-lost-after-filter-change.md),
[broker-small-message-backlog-fills-disk](bug-broker-small-message-backlog-fills-disk.md),
[broker-sparse-timers-late-after-long-outage](bug-broker-sparse-timers-late-after-long-outage.md),
[broker-timer-burst-exhausts-heap](bug-broker-timer-burst-exhausts-heap.md),
[broker-transaction-list-wrong-waiting-count](bug-broker-transaction-list-wrong-waiting-count.md),
[cli-empty-key-discards-all-dead-letters](bug-cli-empty-key-discards-all-dead-letters.md),
[cli-failed-alter-splits-topic](bug-cli-failed-alter-splits-topic.md), [cli-failed-output-exits-zero](bug-cli-failed-output-exits-zero.md),
[cli-interrupted-pipeline-blocks-keys](bug-cli-interrupted-pipeline-blocks-keys.md),
[cli-locale-and-queue-list-misread](bug-cli-locale-and-queue-list-misread.md), [cli-produce-alters-text](bug-cli-produce-alters-text.md),
[cli-stopped-produce-blocks-keys](bug-cli-stopped-produce-blocks-keys.md),
[cli-table-prints-control-characters](bug-cli-table-prints-control-characters.md),
[client-busy-virtual-workers-starve-process](bug-client-busy-virtual-workers-starve-process.md),
[client-close-interrupts-calls-it-started](bug-client-close-interrupts-calls-it-started.md),
[client-consumer-stalls-after-thread-limit](bug-client-consumer-stalls-after-thread-limit.md),
[client-dead-letter-leaves-hung-batch-blocked](bug-client-dead-letter-leaves-hung-batch-blocked.md),
[client-exception-description-stops-consumer](bug-client-exception-description-stops-consumer.md),
[client-future-timeout-breaks-key-order-and-close](bug-client-future-timeout-breaks-key-order-and-close.md),
[client-interrupt-ends-blocked-send](bug-client-interrupt-ends-blocked-send.md),
[client-keyless-sends-return-to-dead-group](bug-client-keyless-sends-return-to-dead-group.md),
[client-latest-reader-skips-after-partial-start](bug-client-latest-reader-skips-after-partial-start.md),
[client-ordered-consumer-never-catches-up-after-failures](bug-client-ordered-consumer-never-catches-up-after-failures.md),
[client-reader-leaks-failed-messages](bug-client-reader-leaks-failed-messages.md),
[client-reader-polling-starves-fetches](bug-client-reader-polling-starves-fetches.md),
[client-reset-after-split-overlaps-key](bug-client-reset-after-split-overlaps-key.md),
[client-retry-drops-origin-properties](bug-client-retry-drops-origin-properties.md),
[client-short-close-timeout-interrupts-early](bug-client-short-close-timeout-interrupts-early.md),
[client-slow-checks-block-free-slots](bug-client-slow-checks-block-free-slots.md),
[client-spring-delivers-rolled-back-postgres-order](bug-client-spring-delivers-rolled-back-postgres-order.md),
[client-spring-guard-misses-other-data-source](bug-client-spring-guard-misses-other-data-source.md),
[client-spring-lazy-initialization-stalls](bug-client-spring-lazy-initialization-stalls.md),
[client-spring-lazy-listener-never-starts-after-outage](bug-client-spring-lazy-listener-never-starts-after-outage.md),
[client-spring-listener-application-exits](bug-client-spring-listener-application-exits.md),
[client-spring-order-commits-without-message](bug-client-spring-order-commits-without-message.md),
[client-spring-routing-data-source-loses-messages](bug-client-spring-routing-data-source-loses-messages.md),
[client-starvation-probe-blocks-event-loop](bug-client-starvation-probe-blocks-event-loop.md),
[client-timer-waits-for-prefetched-backlog](bug-client-timer-waits-for-prefetched-backlog.md),
[controller-topics-not-colocated-after-shrink](bug-controller-topics-not-colocated-after-shrink.md),
[growth-clients-keep-replaced-node](bug-growth-clients-keep-replaced-node.md),
[growth-dead-letter-add-overlaps-key](bug-growth-dead-letter-add-overlaps-key.md),
[growth-dead-letter-add-stalls-healthy-group](bug-growth-dead-letter-add-stalls-healthy-group.md),
[growth-deleted-subscription-stays](bug-growth-deleted-subscription-stays.md),
[growth-discarded-dead-letters-return](bug-growth-discarded-dead-letters-return.md),
[growth-find-misses-overdue-timer](bug-growth-find-misses-overdue-timer.md),
[growth-forward-reset-cannot-pass-hung-call](bug-growth-forward-reset-cannot-pass-hung-call.md),
[growth-health-trusts-removed-node](bug-growth-health-trusts-removed-node.md),
[growth-open-transaction-stalls-other-keys](bug-growth-open-transaction-stalls-other-keys.md),
[growth-redeliver-stalls-all-keys-behind-hung-call](bug-growth-redeliver-stalls-all-keys-behind-hung-call.md),
[growth-repeated-add-group-adds-second-group](bug-growth-repeated-add-group-adds-second-group.md),
[growth-repeated-splits-livelock-consumer](bug-growth-repeated-splits-livelock-consumer.md),
[growth-reset-runs-key-concurrently](bug-growth-reset-runs-key-concurrently.md),
[growth-reset-to-latest-overlaps-key](bug-growth-reset-to-latest-overlaps-key.md),
[growth-reset-to-latest-rewinds-before-upgrade](bug-growth-reset-to-latest-rewinds-before-upgrade.md),
[growth-reset-to-offset-skips-successor-messages](bug-growth-reset-to-offset-skips-successor-messages.md),
[growth-reset-to-time-skips-waiting-message](bug-growth-reset-to-time-skips-waiting-message.md),
[growth-split-backlog-misorders-key](bug-growth-split-backlog-misorders-key.md),
[growth-timer-waits-for-other-transaction](bug-growth-timer-waits-for-other-transaction.md),
[grpc-checks-slow-without-controller](bug-grpc-checks-slow-without-controller.md),
[grpc-close-hangs-after-node-restart](bug-grpc-close-hangs-after-node-restart.md),
[grpc-confirmed-ack-discarded-after-pause](bug-grpc-confirmed-ack-discarded-after-pause.md),
[grpc-dead-lettered-fifo-message-handled-late](bug-grpc-dead-lettered-fifo-message-handled-late.md),
[grpc-epoch-seconds-timer-fires-at-once](bug-grpc-epoch-seconds-timer-fires-at-once.md),
[grpc-fifo-acks-not-committed-in-time](bug-grpc-fifo-acks-not-committed-in-time.md),
[grpc-fifo-failure-blocks-other-keys](bug-grpc-fifo-failure-blocks-other-keys.md),
[grpc-isolated-node-keeps-clients](bug-grpc-isolated-node-keeps-clients.md),
[grpc-large-invisible-message-stops-subscription](bug-grpc-large-invisible-message-stops-subscription.md),
[grpc-large-message-exhausts-node-heap](bug-grpc-large-message-exhausts-node-heap.md),
[grpc-lost-response-hides-messages](bug-grpc-lost-response-hides-messages.md),
[grpc-native-member-takes-foreign-retry](bug-grpc-native-member-takes-foreign-retry.md),
[grpc-nodejs-filters-share-connection](bug-grpc-nodejs-filters-share-connection.md),
[grpc-nodejs-large-body-blocks-consumer](bug-grpc-nodejs-large-body-blocks-consumer.md),
[grpc-nodejs-retry-delays-in-milliseconds](bug-grpc-nodejs-retry-delays-in-milliseconds.md),
[grpc-parallel-checks-deadlock-producer](bug-grpc-parallel-checks-deadlock-producer.md),
[grpc-push-consumer-uses-one-node](bug-grpc-push-consumer-uses-one-node.md),
[grpc-redelivered-dead-letter-never-arrives](bug-grpc-redelivered-dead-letter-never-arrives.md),
[grpc-refused-change-erases-handle](bug-grpc-refused-change-erases-handle.md),
[grpc-refused-filter-displaces-running-one](bug-grpc-refused-filter-displaces-running-one.md),
[grpc-retry-has-wrong-delivery-timestamp](bug-grpc-retry-has-wrong-delivery-timestamp.md),
[grpc-retry-invisibility-ends-early](bug-grpc-retry-invisibility-ends-early.md),
[grpc-retry-of-other-topic-never-arrives](bug-grpc-retry-of-other-topic-never-arrives.md),
[grpc-stale-filter-skips-messages](bug-grpc-stale-filter-skips-messages.md),
[history-fast-clock-delays-retries](bug-history-fast-clock-delays-retries.md),
[history-grpc-silent-consumer-holds-timers](bug-history-grpc-silent-consumer-holds-timers.md),
[history-grpc-unreachable-node-keeps-queues](bug-history-grpc-unreachable-node-keeps-queues.md),
[history-remoting-paused-consumer-keeps-queues](bug-history-remoting-paused-consumer-keeps-queues.md),
[outside-grpc-two-topic-consumer-falls-behind](bug-outside-grpc-two-topic-consumer-falls-behind.md),
[outside-large-properties-never-dead-lettered](bug-outside-large-properties-never-dead-lettered.md),
[outside-remoting-new-group-skips-after-start](bug-outside-remoting-new-group-skips-after-start.md),
[outside-remoting-skips-long-dead-letter-topic](bug-outside-remoting-skips-long-dead-letter-topic.md),
[raft-slow-leader-link-never-fails-over](bug-raft-slow-leader-link-never-fails-over.md),
[recovery-backup-copies-diverged-replica](bug-recovery-backup-copies-diverged-replica.md),
[recovery-backup-leftovers-block-later-backups](bug-recovery-backup-leftovers-block-later-backups.md),
[recovery-backup-loses-retried-messages](bug-recovery-backup-loses-retried-messages.md),
[recovery-discard-log-leaves-no-leader](bug-recovery-discard-log-leaves-no-leader.md),
[recovery-elected-rebuilt-node-hides-unverified-copy](bug-recovery-elected-rebuilt-node-hides-unverified-copy.md),
[recovery-late-restored-node-freezes-topology](bug-recovery-late-restored-node-freezes-topology.md),
[recovery-latest-member-skips-after-restore](bug-recovery-latest-member-skips-after-restore.md),
[recovery-low-rate-backup-never-ends](bug-recovery-low-rate-backup-never-ends.md),
[recovery-member-stalls-after-restore-of-split-topic](bug-recovery-member-stalls-after-restore-of-split-topic.md),
[recovery-promotion-at-format-1-skips-messages](bug-recovery-promotion-at-format-1-skips-messages.md),
[recovery-promotion-reverts-other-groups-address](bug-recovery-promotion-reverts-other-groups-address.md),
[recovery-verify-backup-skips-older-backups](bug-recovery-verify-backup-skips-older-backups.md),
[remoting-after-native-replays-part-of-key](bug-remoting-after-native-replays-part-of-key.md),
[remoting-blocked-consumer-ignores-reset](bug-remoting-blocked-consumer-ignores-reset.md),
[remoting-drain-skips-producer-without-session](bug-remoting-drain-skips-producer-without-session.md),
[remoting-fast-clock-ends-check-immunity](bug-remoting-fast-clock-ends-check-immunity.md),
[remoting-finished-predecessor-blocks-locks](bug-remoting-finished-predecessor-blocks-locks.md),
[remoting-follower-commit-undoes-reset](bug-remoting-follower-commit-undoes-reset.md),
[remoting-invalid-group-stops-other-consumers](bug-remoting-invalid-group-stops-other-consumers.md),
[remoting-key-lookup-misses-order-key](bug-remoting-key-lookup-misses-order-key.md),
[remoting-lite-pull-undoes-reset](bug-remoting-lite-pull-undoes-reset.md), [remoting-migrated-timers-early](bug-remoting-migrated-timers-early.md),
[remoting-migrated-timers-reordered](bug-remoting-migrated-timers-reordered.md),
[remoting-migration-delivers-recalled-timers](bug-remoting-migration-delivers-recalled-timers.md),
[remoting-migration-drops-timers-with-one-id](bug-remoting-migration-drops-timers-with-one-id.md),
[remoting-new-group-stalls-without-controller](bug-remoting-new-group-stalls-without-controller.md),
[remoting-orderly-broadcast-stalls](bug-remoting-orderly-broadcast-stalls.md),
[remoting-recall-cancels-acknowledged-timer](bug-remoting-recall-cancels-acknowledged-timer.md),
[remoting-refused-group-deletion-erases-offsets](bug-remoting-refused-group-deletion-erases-offsets.md),
[remoting-remove-group-fails-sends](bug-remoting-remove-group-fails-sends.md),
[remoting-replay-after-split-reordered](bug-remoting-replay-after-split-reordered.md),
[remoting-republish-sends-to-wrong-topic](bug-remoting-republish-sends-to-wrong-topic.md),
[remoting-restart-skips-other-members-tags](bug-remoting-restart-skips-other-members-tags.md),
[remoting-second-member-undoes-restore-reset](bug-remoting-second-member-undoes-restore-reset.md),
[remoting-split-starves-lite-pull](bug-remoting-split-starves-lite-pull.md),
[restore-fast-clock-freezes-topology](bug-restore-fast-clock-freezes-topology.md),
[restore-send-refused-as-deleted](bug-restore-send-refused-as-deleted.md),
[restore-send-stored-in-other-topic](bug-restore-send-stored-in-other-topic.md),
[restore-start-omits-removed-group](bug-restore-start-omits-removed-group.md),
[security-accepted-host-name-fails-tls](bug-security-accepted-host-name-fails-tls.md),
[security-deleted-grpc-credential-keeps-receiving](bug-security-deleted-grpc-credential-keeps-receiving.md),
[security-native-check-ignores-topic-permission](bug-security-native-check-ignores-topic-permission.md),
[security-one-tag-expression-stops-node](bug-security-one-tag-expression-stops-node.md),
[security-one-zstd-message-stops-node](bug-security-one-zstd-message-stops-node.md),
[security-producer-retries-wrong-credential](bug-security-producer-retries-wrong-credential.md),
[security-quotas-not-enforced](bug-security-quotas-not-enforced.md),
[security-remoting-heartbeat-stops-node](bug-security-remoting-heartbeat-stops-node.md),
[security-request-quota-delays-deliveries](bug-security-request-quota-delays-deliveries.md),
[security-unauthenticated-remoting-headers-stop-node](bug-security-unauthenticated-remoting-headers-stop-node.md),
[security-valid-credential-terminates-consumers](bug-security-valid-credential-terminates-consumers.md),
[security-yaml-tilde-and-alias-misread](bug-security-yaml-tilde-and-alias-misread.md),
[server-connections-exhaust-descriptors](bug-server-connections-exhaust-descriptors.md),
[server-relays-exhaust-descriptors](bug-server-relays-exhaust-descriptors.md),
[storage-bad-block-in-metadata-stops-node](bug-storage-bad-block-in-metadata-stops-node.md),
[storage-brief-full-leader-disk-erases-history](bug-storage-brief-full-leader-disk-erases-history.md),
[storage-compacted-read-error-never-repaired](bug-storage-compacted-read-error-never-repaired.md),
[storage-damaged-queue-stalls-other-queues](bug-storage-damaged-queue-stalls-other-queues.md),
[storage-deleted-segment-stops-node](bug-storage-deleted-segment-stops-node.md),
[storage-directory-sync-enospc-stops-node](bug-storage-directory-sync-enospc-stops-node.md),
[storage-failed-sync-acknowledged-after-restart](bug-storage-failed-sync-acknowledged-after-restart.md),
[storage-large-message-deposes-leaders](bug-storage-large-message-deposes-leaders.md), storage-missing-index-file-blocks-snapshot,
storage-one-enospc-erases-history, [storage-slow-fsync-election-livelock](bug-storage-slow-fsync-election-livelock.md),
[storage-snapshot-fills-disk-and-never-ends](bug-storage-snapshot-fills-disk-and-never-ends.md),
[storage-snapshot-never-ends-on-slow-link](bug-storage-snapshot-never-ends-on-slow-link.md),
[storage-timer-body-write-error-ignored](bug-storage-timer-body-write-error-ignored.md).
