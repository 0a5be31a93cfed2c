# Open problems

The state of 0.3.0, which is not released. "By reading" marks what no run has confirmed. Independent models reproduced 147 bugs in 0.2.0, and 73 more
while those were being fixed. [runs-0.2.md](runs-0.2.md) has the speed of 0.2.0, including its unexplained stalls at high rates.

## Open bugs

| Bug | State | Test that is expected to fail |
|---|---|---|
| [migration-omits-pop-messages](bug-migration-omits-pop-messages.md) | Open without an attempt | **Missing** |
| [migration-omits-added-queues](bug-migration-omits-added-queues.md) | Open without an attempt | **Missing** |
| [grpc-checks-go-to-producers-without-checker](bug-grpc-checks-go-to-producers-without-checker.md) | Partly fixed | **Missing** |
| [remoting-restarted-client-with-slow-clock-refused](bug-remoting-restarted-client-with-slow-clock-refused.md) | Open without an attempt | Yes |
| [recovery-returning-node-erases-abandoned-entries](bug-recovery-returning-node-erases-abandoned-entries.md) | Partly fixed | Yes |
| [restore-second-group-restore-ignores-addresses](bug-restore-second-group-restore-ignores-addresses.md) | Open after a failed attempt | Yes |
| [remoting-calls-share-transaction](bug-remoting-calls-share-transaction.md) | Partly fixed | Yes |
| [remoting-lite-pull-commit-ignored-after-replay](bug-remoting-lite-pull-commit-ignored-after-replay.md) | Open without an attempt | **Missing** |
| [remoting-resumed-orderly-member-leaves-gap](bug-remoting-resumed-orderly-member-leaves-gap.md) | Open without an attempt | **Missing** |
| [remoting-seek-after-old-reset-skips](bug-remoting-seek-after-old-reset-skips.md) | Open without an attempt | **Missing** |
| [remoting-shared-client-broadcast-skips-new-topic](bug-remoting-shared-client-broadcast-skips-new-topic.md) | Open without an attempt | **Missing** |
| [broker-invented-timer-handle-accepted](bug-broker-invented-timer-handle-accepted.md) | Open without an attempt | Yes |
| [broker-pending-timers-fill-disk](bug-broker-pending-timers-fill-disk.md) | Open without an attempt | Yes |
| [cli-timer-count-exceeds-range](bug-cli-timer-count-exceeds-range.md) | Open without an attempt | Yes |
| [damaged-marker-and-last-entry-lose-entry](bug-damaged-marker-and-last-entry-lose-entry.md) | Open without an attempt | Yes |
| [growth-commit-order-waits-after-split](bug-growth-commit-order-waits-after-split.md) | Open without an attempt | Yes |
| [growth-open-transaction-exhausts-quota](bug-growth-open-transaction-exhausts-quota.md) | Partly fixed | Yes |
| [growth-timer-overlaps-key-across-seal](bug-growth-timer-overlaps-key-across-seal.md) | Open without an attempt | Yes |
| [grpc-crash-loop-never-dead-letters](bug-grpc-crash-loop-never-dead-letters.md) | Partly fixed | Yes |
| [grpc-hung-fifo-listener-blocks-other-keys](bug-grpc-hung-fifo-listener-blocks-other-keys.md) | Open after a failed attempt | Yes |
| [grpc-idle-client-pins-queues](bug-grpc-idle-client-pins-queues.md) | Open without an attempt | Yes |
| [grpc-stale-fifo-copies](bug-grpc-stale-fifo-copies.md) | Partly fixed | Yes |
| [history-recalled-timer-delivered](bug-history-recalled-timer-delivered.md) | Partly fixed | Yes |
| [namespaces-share-topics](bug-namespaces-share-topics.md) | Open without an attempt | Yes |
| [outside-remoting-restarted-producer-gets-no-checks](bug-outside-remoting-restarted-producer-gets-no-checks.md) | Open without an attempt | Yes |
| [outside-remoting-vip-channel-fails](bug-outside-remoting-vip-channel-fails.md) | Fixed for producers; open after a failed attempt for consumers | Yes |
| [recovery-promoted-controller-awaits-removed-group](bug-recovery-promoted-controller-awaits-removed-group.md) | Open without an attempt | Yes |
| [remoting-delayed-send-stored-late](bug-remoting-delayed-send-stored-late.md) | Partly fixed | Yes |
| [retried-stock-send-stored-twice](bug-retried-stock-send-stored-twice.md) | Partly fixed | Yes |
| [rollback-without-witness-loses-entries](bug-rollback-without-witness-loses-entries.md) | Open without an attempt | Yes |
| [security-message-quota-overdraft-blocks-sends](bug-security-message-quota-overdraft-blocks-sends.md) | Open without an attempt | Yes |
| [storage-lowered-disk-budget-refuses-sends](bug-storage-lowered-disk-budget-refuses-sends.md) | Open without an attempt | Yes |
| [storage-start-fails-on-full-btrfs](bug-storage-start-fails-on-full-btrfs.md) | Open without an attempt | Yes |

## Fixed, with a remaining case

The first case passes. The bug's file names a further one, mostly by reading, that has no test.

[broker-deleted-topic-keeps-disk-space](bug-broker-deleted-topic-keeps-disk-space.md),
[broker-slow-clock-expires-new-data](bug-broker-slow-clock-expires-new-data.md),
[broker-slow-consumers-delay-other-timers](bug-broker-slow-consumers-delay-other-timers.md),
[client-spring-after-commit-send-lost](bug-client-spring-after-commit-send-lost.md),
[growth-blocking-transaction-not-listed](bug-growth-blocking-transaction-not-listed.md),
[growth-dead-letter-add-stores-copy-and-fails](bug-growth-dead-letter-add-stores-copy-and-fails.md),
[growth-latest-start-skips-waiting-message](bug-growth-latest-start-skips-waiting-message.md),
[history-refused-send-delivered](bug-history-refused-send-delivered.md),
[outside-deleted-topic-retries-reach-new-topic](bug-outside-deleted-topic-retries-reach-new-topic.md),
[outside-remoting-broadcast-skips-new-topic](bug-outside-remoting-broadcast-skips-new-topic.md),
[recovery-promotion-drops-added-group](bug-recovery-promotion-drops-added-group.md),
[remoting-broadcast-reset-refuses-sends](bug-remoting-broadcast-reset-refuses-sends.md),
[remoting-open-transaction-blocks-other-keys](bug-remoting-open-transaction-blocks-other-keys.md),
[remoting-recreated-topic-skipped](bug-remoting-recreated-topic-skipped.md),
[remoting-restarted-consumer-cannot-unlock](bug-remoting-restarted-consumer-cannot-unlock.md),
[remoting-search-by-time-skips-later-messages](bug-remoting-search-by-time-skips-later-messages.md),
[security-deleted-credential-returns-after-crash](bug-security-deleted-credential-returns-after-crash.md),
[security-trial-restore-drops-authentication](bug-security-trial-restore-drops-authentication.md),
[storage-damaged-range-not-released-election-storm](bug-storage-damaged-range-not-released-election-storm.md),
[storage-stale-block-served-as-another-message](bug-storage-stale-block-served-as-another-message.md).

## Older bugs

| Ids | Subject | State |
|---|---|---|
| K2, K5, K12, K25 | Remoting delays by one clock; an unverified rebuilt node; a missed subscription; a replay's quota | Fixed |
| K1, K3, K4 | Stock sends stored twice or late; stale gRPC FIFO copies | K1 and K3 are partly fixed, and K4 is open without an attempt; see above |
| K6, K7, K8, K14, K17, K23 | Rollback without a witness; damaged markers; timers at a split; namespaces; invented handles; timers fill the disk | Open without an attempt; see above |
| K9, K10, K31 | Remoting order across growth; Remoting offsets after a restore; disk budget and unreadable metadata | Reused queue ids and push consumers were changed by reading, and the metadata is fixed. The rest is not tried |
| K18 | Late timers of stock consumers | Open, without a test. gRPC timers were 7.6 s late after all nodes were killed |
| K11, K13, K15, K16 | Starts at the latest under skew; old clients and queue generations; searches that omit messages; the migration's limits | Not tried |
| K19 to K22 | Late native timers: two simulator seeds, overlapping faults, repeated crashes and stalled disks | Not tried. On three shared cores, a burst of 3.3 million was 9.1 s late, as on 0.2.0 |
| K24, K26 to K30 | Refusals during compaction or a group's outage; unfair overload; partly cut-off Remoting members; hung calls | Not tried |
| K32 to K34 | Peer handshakes on the replica thread; forged dead letters; secrets in the clear | Not tried |
| V1 to V4 | [The console](bug-console-reports.md) | Fixed |
| W1 to W3 | Tests that hang or fail by chance | The hang, the ports and `BroadcastSequenceTest` are fixed. The second dead letter was not reproduced, and one cause is fixed. See below for the rest |
| W4 to W8 | Weakened checks | A stricter timer bound for W6 passed 1,000 seeds on 276302ac, but is not merged. The rest is not tried |

## Unconfirmed

- U2, U4, U5, U7 to U9, U13, U14, U16 and U20, and parts of U3, U6, U10, U12 and U19, were reproduced, and are among the named bugs.
- Not tried: lost or miscounted retries in a migration (U1), its quota and packaging (U17), a retry that passes a filter (U3), an inherited deleted subscription (U6),
  a manifest above one frame (U10), unaccounted memory (U11), recursion in recovery (U12), lateness on saturated machines (U15), the Node.js logger (U18),
  and an unclosed `EmbeddedBroker` (U19).
- By reading, in gRPC: a disconnect counts as an attempt for merely cached messages (`ReceiptTable.expireAllReceipts`); a push consumer cannot extend its invisibility;
  a push consumer keeps its old FIFO mode; and only Node.js is exempt from pings.
- By reading, in the core: `InspectionService.getLocation` ignores reused queue ids; `transaction list` shows an empty key for an unreadable record; and retries
  may have 48 KiB of properties without a check of the format version, which 0.2.0 may reject.
- By reading, `GroupExclusion` begins only when the restored controller answers, and below format version 3 it ends at a change of leader.

## Checks that are missing

- On 276302ac, 141 of the first 147 reproducers and 53 of the next 66 passed. Of the others, 17 showed their bug, and two ended in a harness error, because they reject the fix.
  That of storage-stale-block-served-as-another-message passes only in a changed, weaker form. No later commit has had such a run, and no later fix an independent attempt to break it.
- `OffsetSequenceTest.searchByTimeIncludesAnOverdueTimer` passes without its fix.
- No independent attempt was made to break the gRPC consumer fixes, the disk and retention fixes, or the fixes of the regressions. In every other area, such an attempt covered only some fixes.
- Many tests of Remoting offsets, of memory limits, and of the regressions were not run without their fixes.
- The cost of the fixes is measured only for `check-back-storm`, in three alternating runs of 5a480dc3 and 276302ac on 32 cores. Disk writes rose from 76, 77 and 77 MiB/s
  to 119 in each run. Node CPU per message went from 22.4, 22.3 and 21.7 µs to 23.1, 26.2 and 22.6, and the acknowledgement p99 from 16.2, 16.5 and 16.3 ms to 16.3, 17.2 and 17.1.
  No run had a failed send or a violation.
- Rolling upgrades from 0.1.0 and 0.2.0 had no violation and no failed send on ad5cc537, but only at 2,000 messages/s on one group.
- There is no data fixture of format version 3, and no large run of new simulator seeds.
- [test-changes.md](test-changes.md) lists the tests that became weaker. `FailureCopyTest` now derives its size from the message id's length, without a second reader.
  The fix of [a promotion's refusal](bug-recovery-promotion-refused-by-unready-leader.md) has no deterministic test.
- `OverloadScenarioTest.overloadWithOneFollowerDownKeepsGoodputAndPunctuality` passes with its seed, but 2 of 6 seeds exceed its limit. Smaller commit windows lost goodput.
- `RequestSequenceTest` can [still fail under load](bug-remoting-tests-fail-under-load.md). `FieldParityTest.retryAndDeadLetter` and
  `PushConsumerScenarioTest.orderlyConsumerDeadLettersAfterItsLastAttempt` have failed under load, for unknown reasons. No full `.ci/run` has passed after 276302ac.
- Due: a full `.ci/run`; the cause of the failure of [a second restore](bug-restore-second-group-restore-ignores-addresses.md), and a second reader for its new mark;
  a run of the corrected `RestoreTest` and `ExtremeOperationsTest`; and a run of the new case of `GroupRemovalGuardTest` without its fix.
- The five newest disk and retention fixes have not run on real processes. The two reproducers of a restore beside an added group last passed before `ClusterRestore` was reverted.
- The open bugs marked **Missing**, K18 and most remaining cases need a test that is expected to fail.
- Of the test and simulator classes with lines removed or changed since 5a480dc3, 2 are not named in [test-changes.md](test-changes.md). A second reader must confirm that each is covered.

## Fixed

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
