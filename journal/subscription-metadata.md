# Subscriptions in the controller's metadata

## Problem

Until 0.3.0, a join created a subscription in one broker group, and the leaders [copied](subscription-copies.md) it from each other.
No one owned its existence. A leader could not tell a stopped group from one that was partitioned away with a new consumer, so one
group's outage [stopped expiry](bugs/broker-outage-stalls-shared-topics.md) and starts at the latest in all others. Deletions and
starts were ordered by the [clocks of different groups](bugs/broker-copied-start-skips-under-skew.md).

## Invariants

1. A subscription exists if the controller's table has it. The table has its filter and its start policy; each group has its progress.
2. A request that needs a new subscription is answered only after its group has applied the metadata that has it. Apply creates a
   subscription only from the metadata.
3. A group expires a message only if, after the scan, it has learned that no answered request relies on a subscription that it lacks.
   Either the controller tells it the table's version, or all other groups of the topic tell it theirs. By 2, each is sufficient.
4. A start at the latest is at or below the position at which the group applied the subscription. If that was late, it is at the
   creation time, converted with the largest lag of the group's clocks that was measured around the creation.

## Interactions

The tests are in `PartialSubscriptionScenarioTest` and its base class, unless another is named.

| With | What happens | Test |
|---|---|---|
| A controller outage | Creation and deletion fail, and name the cause. Existing subscriptions start, commit and change their filter | `onlyCreationAndDeletionNeedTheController`, `filterReachesAGroupWithoutMembers...` |
| One outage, of the controller or a group | Expiry and starts at the latest continue | `expiryContinuesWithoutEither...`, `firstStartAtTheLatestDeliversDuringAnOutage` |
| Both | Shared topics do not expire, and count toward the quota | `expiryResumesWhenEither...`, `SharedTopicOutageScenarioTest` |
| A group that has not applied the creation | It expires nothing, starts no consumer, and later starts at the creation time | `isolatedGroupNeitherExpiresNorSkipsNorReplays`, `startInAGroupThatHasMissedTheCreation...` |
| A failover | Pending starts and the lag are replicated. A held request is redirected | The simulator's `SubscriptionWorkload` |
| Skewed or corrected clocks | Invariant 4 | `startAtLatestCoversAGroupWhoseClocks...`, `startAtLatestIsExact...`, `startAtATimeSkipsNothing...` |
| A split | Children inherit the unstarted mark, and the search repeats for them | `splitDuringTheIsolationOfAGroupKeepsTheStart` |
| A move, also to an added group | The source waits for a pending start, and the target for the source's subscriptions. The target starts those that the source lacked | `moveFromAGroupThatLacksTheSubscription...`, `ConsumerMoveScenarioTest`, seeds with `--growth` |
| A reset | It creates a missing subscription through the controller, and overrides a pending start | `resetCoversAGroupThatLacksTheSubscription` |
| An open transaction or a pending timer | A start is a visible position, so a message that waits follows it | `SplitResetScenarioTest#subscriptionAtLatestKeepsExactlyTheWaitingMessages` |
| Deletion and re-creation | A new `createdVersion` discards the old progress. Members keep a subscription alive, [until it is created again](bugs/partial-deletion-keeps-old-progress.md). A delayed request changes nothing | `groupThatHasMissedADeletion...`, `subscriptionWithAMemberInAnotherGroup...`, `delayedRequestsToTheController...` |
| A topic's deletion | Its tombstone removes its subscriptions | `deletedTopicLeavesNoSubscriptionToItsSuccessor` |
| A restore or promotion | A group follows the table again. A recovering controller confirms nothing, and adopts the table with the groups' metadata | `RestoreScenarioTest#restoreKeepsASubscriptionFromAfterTheBackup`, `SubscriptionCatalogTest` |
| A memory limit in another group | That group reports it, does not expire the topic, and creates the subscription later | `copyThatALimitRefusesIsReportedAndRetainsItsMessages` |
| A full disk | The commands are small, and use the reserved space as offset commits do | The simulator's disk faults |
| A mixed-version cluster | The groups copy subscriptions as 0.3.0 does, and then import them | `LegacySubscriptionScenarioTest`, `ReleasedDataTest` |
| A native client of 0.3.0, or a gRPC consumer | Unchanged, because the group's leader asks the controller. A gRPC consumer is a native member in its node | `benchmarks/rolling-upgrade`, `grpc-tests` |
| A Remoting consumer | It is told of no offset only after a confirmation. Without the controller, its existing subscriptions commit | `rocketMq...` |
| Many queues and subscriptions | An entry has no state for each queue, and a creation sends one entry | `SubscriptionTableTest`, `SubscriptionCatalogTest` |

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who asks the controller | The group's leader, which holds the request | The client: released clients and stock ones would need the other path too |
| What confirms an expiry | The controller, or else the topic's groups | The controller alone: its outage would fill every disk. A majority of the groups: a move changes the voters |
| A deletion that meets members | They keep the subscription, and their leader imports it | Ending their membership: their other topics' queues would move while they still hold the lease |
| A changed filter | The group admits it, and publishes it afterward | Asking the controller first: an existing consumer would need it, and a refused member could replace the filter of running ones |
| Deltas | One deletion version for each topic | Tombstones: they need a limit, and beyond it a full image of all metadata |
| Repeated requests | A base version in each | The controller's operation ids: a burst of subscriptions would evict those of operators |

## The start

A group that was isolated cannot tell from causality whether a message preceded a creation. Both runs look the same to it. It must use a clock, or deliver older messages.
Recording each group's last reported position in the subscription needs no clock, but replays the whole isolation. So the start is a time of the controller's clocks, and each
leader measures its lag every second. The lag is logged if it changes, and lowered only when no earlier creation can be outstanding.

An error remains only if a majority of the clocks, of the group or of the controller, was wrong between the creation and the next measurement but at neither end of the isolation, or the
controller is unreachable when the group learns of the start. The promises allow one wrong clock in a group.

A start can return without the groups of one of its topics. That topic's join had stated no age, so a delay on the network moved the start past later sends, without a bound; a first reading had assumed 500 ms.
Each join before the return now lists the consumer's other topics, and is answered only once the table has their subscriptions too (`startAtTheLatestCoversATopicWhoseJoinIsDelayed`, which failed before).
Waiting for one group of each topic was rejected, because one group's outage would fail the start. A client of 0.3.0 sends no such list.

## Size

With 30,000 queues, 5,000 subscriptions add less than 200 kB to a full image, and one more creation is an update of less than 200 bytes beside the topology (`SubscriptionTableTest`).
A deletion sends its topic's other subscriptions again. Clients receive none of it, and such a version causes no checkpoint.

## What remains of the copies

A cluster below format version 4 still needs them, because 0.3.0 creates subscriptions in one group and asks the others. `LegacyCopier` asks every group, which removed the ring,
its relayed coverage and the followers' clock estimate. It can be deleted with the support for a rolling upgrade from 0.3.0. The apply in `LegacyMerger` must stay for old logs.

## Runs

| Run | Result |
|---|---|
| Seeds 700000 to 700199, and 710000 to 710149 with `--growth`, at a5ba7f08 | All passed. About half have `SubscriptionWorkload` |
| An earlier draft, `--growth` seed 19 | A follower waited for a corrupt timer record, as in [this bug](bugs/growth-old-timer-corrupt-record-stalls-apply.md), whose fix came later |
| Expiry without its confirmation, and a start without the logged lag | `isolatedGroupNeitherExpires...` and one case of `startAtLatestCoversAGroupWhoseClocksChange...` fail |
| `benchmarks/rolling-upgrade` from 0.3.0, two groups, 200 messages/s from each release's client, on four cores | No failed send and no violation. With a `memory-budget` of 256 MiB, the two workloads' subscriptions had not fit |

## Wrong guesses

- The fence of a deletion recorded an attempt before the controller had answered. Its repetition then failed as "another change", which hid the cause.
- A first port of the copies treated a group without a leader as silent, and a Remoting group then started at the earliest.
- The changed timing made `GrowthScenarioTest#openTransactionBlocksOnlyItsKeyAndNoTimer` commit 0.5 s after its group's removal. That leader accepted a decision that it could not commit,
  and the client needed 1.6 s to notice. It now refuses, and the client refreshes its metadata at once.

## Remaining work

- The health cause is still named `subscriptions_not_copied`, and a refused send still says "copied".
- Each creation and deletion is a metadata version. After 2^20 versions the counter enters the next restore generation, which was not run.
- A cluster with over 6 MiB of stored subscriptions, about 90,000, does not finish its import until some are deleted.
- A failed deletion can still take effect, also after a consumer has come and gone in a group that had not applied it.
