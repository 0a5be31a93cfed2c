# The losses and wrong answers of 0.3.0, and their state

This lists each bug that 0.3.0 left open with a loss, a skip, a reorder, a recalled delivery or a false report (class A), each fixed bug with a
*remaining* case of that kind, and all bugs of seals (cause 1), including delays (B) and duplicates (C). A model that wrote none of the fixes compared the tests of 55118199 with the present ones.

*Same* means that the expected failure of 0.3.0 has kept its name and lost its mark. *Replaced* means that another test stands for it; see [test-changes.md](test-changes.md). *Marked* is an expected failure.
A proof is in the bug's file. Whether a remaining case's test failed before its fix was not checked again: the bugs' files say so for most of causes 3 to 10, and no test of a remaining case of cause 1 has run on seals.

Every test below ran on 9cbc9b35 or later, and each without a mark passed, with one exception: a send in the setup of `resetRewindsAChildInAnotherBrokerGroup` timed out in the full suite, on an overloaded machine.
It passed in a run of its own. The cause of that timeout was not shown.

| Cause | Bug | Class | State | Evidence |
|---|---|---|---|---|
| 1 | [growth-commit-order-waits-after-split](bugs/growth-commit-order-waits-after-split.md) | A | Fixed | `SplitTransactionScenarioTest#nothingWaitsAcrossAMoveInATopicWithCommitOrder` (same) |
| 1 | [growth-timer-overlaps-key-across-seal](bugs/growth-timer-overlaps-key-across-seal.md) | A | Fixed | `SplitTransactionScenarioTest#timersFromBeforeASplitOverlapNoCallOfAnotherMember` (replaced) |
| 1 | [growth-successor-expires-before-predecessor](bugs/growth-successor-expires-before-predecessor.md) | A | Fixed | `DropPolicyScenarioTest#replayOfARetainedQueueHasNoGapAtTheSizeLimit` (replaced) |
| 1 | [restore-predecessor-replay-has-gap](bugs/restore-predecessor-replay-has-gap.md) | A | Fixed | `RestoreScenarioTest#restoreOfTheSourceOfAMoveLeavesNoGap` (replaced) |
| 1 | [remoting-growth-reorders-selectors-and-broadcasts](bugs/remoting-growth-reorders-selectors-and-broadcasts.md) | A | Fixed, with a proof for the rest | `ShardMoveTest#selectorsConsumersAndTransactionsSurviveTheRemovalOfAGroup`, `OffsetSequenceTest#broadcastConsumerGetsAKeysMessagesInOrderAcrossASplit`. A changed queue count remaps selectors, whose argument no node sees. The test of that was deleted |
| 1 | [growth-open-transaction-exhausts-quota](bugs/growth-open-transaction-exhausts-quota.md) | B | Fixed | `SplitTransactionScenarioTest#handledMessagesBehindAWaitingOneDoNotExhaustTheAutomaticQuota` (same) |
| 1 | [remoting-open-transaction-blocks-other-keys](bugs/remoting-open-transaction-blocks-other-keys.md) | B | Fixed | `OffsetSequenceTest#openTransactionStopsAChildOnlyAtItsKey` (replaced) |
| 1 | [growth-generations-expire-one-by-one](bugs/growth-generations-expire-one-by-one.md) | B | Fixed | `DropPolicyScenarioTest#messagesOfManySplitsExpireTogether` (replaced) |
| 1 | [grpc-retry-across-move-stored-twice](bugs/grpc-retry-across-move-stored-twice.md) | C | Fixed | `CrossGroupRetryTest#retryAfterItsQueueHasMovedIsStoredOnce` (same) |
| 1 | [growth-interrupted-reset-leaves-gap](bugs/growth-interrupted-reset-leaves-gap.md) | A, remaining | Fixed | `ResetFaultScenarioTest#resetThatDiesInOneOfTwoGroupsLeavesNoGap`, `ResetOperationScenarioTest#resetFinishesAfterAFaultAtEachStep`. The prediction by generation is deleted |
| 1 | [growth-latest-start-skips-waiting-message](bugs/growth-latest-start-skips-waiting-message.md) | A, remaining | Fixed; **untested until the conversion** | `SplitResetScenarioTest#subscriptionAtLatestKeepsExactlyTheWaitingMessages`. By reading, sealed queues of 0.3.0 keep the case until they are merged: over 524,288 held messages are released during an outage of the successor's group |
| 1 | [growth-seal-during-reset-leaves-gap](bugs/growth-seal-during-reset-leaves-gap.md) | A, remaining | Fixed | `ResetFaultScenarioTest#resetFollowsAQueueThatIsSplitOrMovedDuringIt`. `mqadmin` runs the same operation |
| 1 | [mqadmin-reset-after-split-skips-waiting-message](bugs/mqadmin-reset-after-split-skips-waiting-message.md) | A, remaining | Fixed | `OffsetSequenceTest#toolsCommitOfEachQueuesEndKeepsTheMessagesThatWaitForATransaction` |
| 1 | [remoting-latest-start-skips-waiting-message](bugs/remoting-latest-start-skips-waiting-message.md) | A, remaining | Fixed | `OffsetSequenceTest#startByTimeInAChildPrecedesATransactionOfTheParent` |
| 1 | [remoting-new-group-skips-successor-messages](bugs/remoting-new-group-skips-successor-messages.md) | A, remaining | Fixed | `OffsetSequenceTest#newGroupReadsAllOfAKeyInAShortChild`. It has no expiry: a key has one start, so none can lie between two |
| 1 | [remoting-reset-after-split-overlaps-key](bugs/remoting-reset-after-split-overlaps-key.md) | A, remaining | Fixed | `OffsetSequenceTest#memberOfAChildReplaysItsInheritedMessagesAfterAReset` |
| 1 | [remoting-resumed-consumer-misorders-split-key](bugs/remoting-resumed-consumer-misorders-split-key.md) | A | Fixed | A client without request 307 shows an old buffer by its commits: `UnreportedBufferScenarioTest`. Java clients: `OffsetSequenceTest#reconnectedMemberDiscardsItsBufferBeforeItRegainsASplitQueue` |
| 1 | [remoting-reset-names-removed-queue](bugs/remoting-reset-names-removed-queue.md) | B, remaining | Fixed | `OffsetSequenceTest#resetRewindsAChildInAnotherBrokerGroup` |
| 2 | [storage-stale-block-served-as-another-message](bugs/storage-stale-block-served-as-another-message.md) | A | Fixed | `TruncatedRecordTest#lostErasureAndLostWriteDoNotExposeARecordOfATruncatedEntry`, with and without a checksum, and `CompactedStoreTest#staleBlockIsNotServedWithoutAChecksumInTheReference`. Its file has the limit for old compacted files |
| 2 | [broker-invented-timer-handle-accepted](bugs/broker-invented-timer-handle-accepted.md) | A | Fixed | `TimerCancellationTest#inventedHandleIsNotFoundWhileManyHeadersAreRead` (same) |
| 2 | [remoting-key-search-omits-messages](bugs/remoting-key-search-omits-messages.md) | A | Reported, but **not fixed** | `KeySearchTimeLimitTest#resultThatLacksAMessageBeyondTheTimeLimitSaysSo` and `KeySearchTimeLimitTest#incompleteScanDoesNotReportThatNoMessageHasTheKey` replace a test that required the message, which is now `#searchFindsAMessageBeyondTheTimeLimit` (marked). The proof shows only that the Java client hides every error. An index was estimated, but not tried |
| 2 | [lag-counts-expired-messages](bugs/lag-counts-expired-messages.md) | A | Fixed | `RetentionServiceTest#firstLagMetricOmitsDroppedMessages` (same) |
| 3 | [history-recalled-timer-delivered](bugs/history-recalled-timer-delivered.md) | A | Fixed | `RepeatedSendTest#recallCancelsTheTimerOfAnEarlierAsynchronousAttempt` (same), `RepeatedSendTest#recallKeepsAndNamesATimerWhoseAcknowledgementMayBeLost` (replaced: that recall now fails) |
| 3 | [remoting-recalled-forwarded-timer-delivered](bugs/remoting-recalled-forwarded-timer-delivered.md) | A | Fixed | `RepeatedSendTest#recallCancelsAMuchEarlierAttemptOfAnObjectWithAnOldKey` (same) |
| 3 | [history-refused-send-delivered](bugs/history-refused-send-delivered.md) | A | Fixed | `SendSchedulerTest#refusalOfAnAsynchronousRetryHasAnUnknownOutcome` (same) |
| 3 | [remoting-delayed-send-stored-late](bugs/remoting-delayed-send-stored-late.md) | A | Fixed, with a proof for the rest | `RepeatedSendTest#retryAtTheEndOfItsTimeoutIsNotStoredBehindItsSuccessor`. An interrupt sends no byte: `RepeatedSendTest#interruptedSendIsNotStoredBehindItsSuccessor` (marked) |
| 3 | [grpc-recalled-keyless-timer-delivered](bugs/grpc-recalled-keyless-timer-delivered.md) | A, remaining | Fixed | `CrossGroupRetryTest#recallCancelsTheTimerOfAnAttemptThatAvoidedTheGroup`, `RepeatedSendTest#recallOfANodeJsRetryNamesTheTimerOfItsFirstAttempt` |
| 3 | [remoting-calls-share-transaction](bugs/remoting-calls-share-transaction.md) | A, remaining | Fixed | `AttemptTrackingTest#callsWithOneAssignableIdNeverShareATransaction` |
| 4 | [remoting-after-native-leaves-gap](bugs/remoting-after-native-leaves-gap.md) | A | Fixed | `OffsetSequenceTest#consumerThatRestartsTwiceSkipsADeadLetterAboveItsOffset` (same), `OffsetSequenceTest#litePullConsumerOmitsAcknowledgedRangesUntilItSeeks` |
| 4 | [remoting-earlier-reset-undoes-seek](bugs/remoting-earlier-reset-undoes-seek.md) | A | Fixed | `OffsetSequenceTest#litePullConsumerKeepsASeekThatFollowsAnUnnoticedReset` (same). Its file names three seeks over which a reset still prevails |
| 4 | [remoting-offset-range-below-base-omits-messages](bugs/remoting-offset-range-below-base-omits-messages.md) | A | Fixed, with a proof for the rest | `StoredOffsetTest#offsetRangeOfARunningPullConsumerIsTheMessageCount`. Before a heartbeat, pull and lite-pull consumers are indistinguishable: `StoredOffsetTest#offsetRangeOfAPullConsumerIsTheMessageCount` (marked) |
| 4 | [remoting-seek-omits-acknowledged-ranges](bugs/remoting-seek-omits-acknowledged-ranges.md) | A, remaining | Fixed, with a proof for the rest | `OffsetSequenceTest#seekToTheGroupsOffsetOmitsNothingAfterADeadLetter`. A `DefaultMQPullConsumer`'s replay equals its retry, so it omits an operator's dead letters |
| 4 | [remoting-new-group-skips-without-first-heartbeat](bugs/remoting-new-group-skips-without-first-heartbeat.md) | A, remaining | Fixed, with a proof for the rest | `OffsetSequenceTest#newGroupWhoseClockIsAheadStartsBeforeALateFirstHeartbeat`. No request shows a clock that is ahead by less than the heartbeat's delay |
| 4 | [outside-remoting-broadcast-skips-new-topic](bugs/outside-remoting-broadcast-skips-new-topic.md) | A, remaining | Fixed | `OffsetSequenceTest#broadcastConsumerThatFindsATopicLateOrSendsNoHeartbeatStartsAtItsStart` |
| 4 | [remoting-broadcast-claims-other-namespace](bugs/remoting-broadcast-claims-other-namespace.md) | A, remaining | Fixed | `NamespaceTest#pullConsumerClaimsItsTopicBeforeAnotherNamespaceSends`. A lite-pull consumer claims only after its first heartbeat |
| 4 | [remoting-recreated-topic-skipped](bugs/remoting-recreated-topic-skipped.md) | A, remaining | Fixed | `RecreatedTopicTest#nameWhoseTombstoneIsGoneGetsABaseThatSurvivesARestart`. The limit in its file needs a majority of a group's clocks to be behind |
| 4 | [remoting-broadcast-skips-after-restore](bugs/remoting-broadcast-skips-after-restore.md) | A, remaining | Fixed | `RecreatedTopicTest#recentRestoreOfAnOldBackupGetsABaseAtTheUpgrade`, `GetOffsetsResponseTest`. A backup of 0.2.0 needs its upgrade within a day of the restore |
| 5 | [core-redelivery-overlaps-key-in-drop-topic](bugs/core-redelivery-overlaps-key-in-drop-topic.md) | A | Fixed | `DropPolicyScenarioTest#redeliveredCopyOverlapsNoCallOfAnotherMember` and `#redeliveryToAStoppedGroupWithARetryTopicOverlapsNoCallOfAnotherMember` (both same). An expired original's copy for a client of 0.3, and one for a stopped group in a `drop` topic, are refused without `--unordered`: `#redeliveryToAStoppedGroupInADropTopicOverlapsNoCallOfAnotherMember` (changed) |
| 5 | [retry-changes-id-between-client-kinds](bugs/retry-changes-id-between-client-kinds.md) | A | Fixed | `RetryIdTest#nativeRetryKeepsItsIdForAStockConsumer` (same) |
| 5 | [outside-deleted-topic-retries-reach-new-topic](bugs/outside-deleted-topic-retries-reach-new-topic.md) | A, remaining | Fixed | `FailureCopyTest#consumersOwnCopyOfADeletedTopicDoesNotReachALaterTopic`. A retry that was stored without a topic id is still delivered |
| 6 | [recovery-promotion-drops-added-group](bugs/recovery-promotion-drops-added-group.md) | A | Fixed | `PromoteSurvivorTest#waitsForAnAddedGroupThatOnlyTheClusterDirectoryKnows`, `GroupAdoptionTest#groupThatWasDownDuringThePromotionDeliversWhatItOwes` (replaced: the operator adopts the group, which does not rejoin) |
| 6 | [restore-added-group-acknowledges-lost-sends](bugs/restore-added-group-acknowledges-lost-sends.md) | A | Proof | The group cannot tell a restore from an outage: `PartialRestoreTest#groupThatTheBackupLacksAcknowledgesNothingWithoutARestoredNode` (marked). `cluster adopt-group` delivers those sends: `AdoptionCommandTest` |
| 6 | [security-trial-restore-drops-authentication](bugs/security-trial-restore-drops-authentication.md) | A | Fixed | `SecuredBackupTest#backupOfUnknownSecurityIsRestoredAsAnOpenClusterOnlyOnRequest` (replaced) |
| 6 | [controller-stale-deletion-deletes-new-topic](bugs/controller-stale-deletion-deletes-new-topic.md) | A, remaining | Fixed | `StaleChangeScenarioTest`. Clients of 0.3.0 name no metadata version |
| 7 | [broker-copied-start-skips-under-skew](bugs/broker-copied-start-skips-under-skew.md) | A, remaining | Fixed | `PartialSubscriptionScenarioTest#startAtLatestCoversAGroupWhoseClocksChangeDuringItsIsolation`. The limit in its file needs a majority of wrong clocks |
| 10 | [client-spring-batch-acknowledged-after-rollback](bugs/client-spring-batch-acknowledged-after-rollback.md) | A | Fixed, with a proof for the rest | `BatchTransactionTest#abortedBatchOfAManagerThatIsNoBeanFails` (same). The client never sees a transaction that leaves no trace in Spring's thread state |
| 10 | [spring-jpa-send-precedes-row-lock](bugs/spring-jpa-send-precedes-row-lock.md) | A, remaining | Fixed | `PersistenceContextTest#sendIsRefusedIfTheManagerIsNoBean` |

## Cases that the changes of 0.4.0 added or exposed

Their author saw each test fail without its fix. No second reader has checked them, but the seek has since [run on real processes](stock-check.md).

| Case | State | Evidence |
|---|---|---|
| [A broadcast lite-pull consumer skips a child](bugs/remoting-broadcast-lite-pull-skips-child.md) | Fixed | `StockRequestScenarioTest`, `StoppedBroadcastTest` |
| [A partial start at the latest skips messages](subscription-metadata.md#the-start) | Fixed | `PartialSubscriptionScenarioTest#startAtTheLatestCoversATopicWhoseJoinIsDelayed` |
| [A retry has no subscription](bugs/remoting-retry-without-subscription.md) | Fixed | `StockRequestScenarioTest#retryIsNotStoredWithoutASubscription` |
| [A seek, a reconnection and a reset](remoting-positions.md#design) | Fixed | `SelfAssignmentTest#messageThatASeekHasPrefetchedSkipsNoReplayAfterAReconnection` |
| [A pull consumer's partial replay](remoting-positions.md#remaining-work) | Fixed, except before a new connection's first report | `SelfAssignmentTest#pullConsumerReplaysNoRangeThatADeadLetterHasJoinedToTheWatermark` |
| [A reader of 0.3.0 during the conversion](bugs/upgrade-paused-old-reader-reorders-key.md) | Fixed, with a proof for a silent reader | `SealedQueueMergeTest#readerOfRelease03DelaysTheMergeWhileItWaitsForASealedQueue`, `#pausedReaderOfRelease03FindsItsSealedQueue` (marked) |
| [A reused queue number](seal-gather.md#what-failed) | Fixed | `SealConversionTest#splitAfterTheMergeReusesNoNumberOfASealedQueue` |
| [Gaps in a merged dead-letter queue](seal-migration.md#interactions) | Not a bug | `SealedQueueMergeTest#resolvedLettersOfAMergedDeadLetterQueueExpire` |
| [A backup fails beside operations](bugs/recovery-backup-fails-beside-operations.md) | Fixed | `BackupDuringOperationsTest` |
