# Review of the broker and the controller

A model that wrote none of this code did the reading. It looked for lost or reordered messages, wrong answers and stopped nodes.

## First pass, at 35e5495 to e1e83fa

Read in full: subscription copying, group state and coordination, expiry, searches, the queue table, memory accounting, record
ids, the send path with its admission, and the controller's allocator, budgets and layout gate. Read as differences from fe53309:
transactions, timers, delivery, growth and the metadata catalog. Compaction and the storage below the broker were not read.

| Candidate | Confirmed by | Fix |
|---|---|---|
| Messages expire in a group that cannot learn of a subscription | `PartialSubscriptionScenarioTest.messagesDoNotExpire...`, 2 cases | [Nothing after the last contact expires](subscription-copies.md#wrong-guesses) |
| A second start at the latest skips messages, which then arrive after newer ones | `startThatNoOtherGroupCouldReportKeepsTheOrder` | It starts at the last contact |
| A RocketMQ group is told of no subscription in the same situation | `rocketMqGroupThatNoOtherGroupCouldReportSkipsNothing` | It starts at the earliest |
| A copy that a limit refuses raises no issue, retains nothing, and reaches no later group of the ring | `copyThatALimitRefusesIsReportedAndRetainsItsMessages` | `subscriptions_not_copied`; the topic is retained; the next group asks the origin |
| `dead-letter add` fails beyond a topic's first 256 subscriptions | `SubscriptionScenarioTest.groupBeyondTheListedDeliveries...` | The search names the group |
| A body that imitates an entry header makes a search by time skip messages | `LogTimeSearchTest.headerInABodySkipsNoEntry` | The result is verified against every header that claims to cover it |
| An unconfirmed seal reaches a source of format version 1, and enters checkpoints that its older nodes cannot decode | `GrowthTest.unconfirmedSealWaitsUntilItsSourceCanReadIt` shows the publication; the failed load is by reading | All groups need version 2 |
| State above the memory limits stops a node or refuses deletions after an upgrade | Not confirmed: `UpgradeAboveLimitsTest` passes without a change | |

Each confirming test failed before its fix. A forged header cannot be told from a real one by its checksum or by its neighbors,
because a producer can forge a whole chain. The verification reads up to 4,096 headers for each searched time; a forged header can
still make a reset replay up to one span of the timeline.

## Format version 1 against fe53309

The simulator ran seeds 0 to 99, and 1000 to 1039 with growth, with `FormatVersion.CURRENT` set to 1 and the applied commands of each
broker group written to a file. A small program replayed those 415,607 commands into the `Broker` of fe53309 and into that of fac4d28,
and hashed every checkpoint section after each 200 commands and at the end of each log.

All nine replicated sections were equal at all 2,193 points. Of the local sections, `schedule` differed at 21 points, and
`timer-bodies` is new. The logs had no `RELEASE_MESSAGES` and no `DELETE_SUBSCRIPTION` command, so those and the controller were
compared by reading only.

## Second pass, at fac4d28

It covered subscription copying and expiry again, with the fixes. One more candidate was fixed without a test: a start time that was
taken while the leader had no majority time. Two of six other scenario seeds then showed a skip: a RocketMQ subscription was
copied just before an outage, and its client could still choose the latest offset after it. The first guess, that the new rules
replayed too much, was wrong. The choice now ends at the next election (`rocketMqGroupWhoseChoiceAnOutageHasPreventedSkipsNothing`).

A third pass, over the start and expiry rules only, added the last item below. These remain, all by reading:

- An outage becomes known along the ring within about 0.5 s for each group. A message that expires sooner is not protected, and
  neither is one that precedes the subscription.
- If the unknown subscription started at the earliest and the second consumer asks for the latest, the messages from before the
  outage still arrive by a rewind, after newer ones.
- A leader that resumes from a pause of its whole group trusts its last exchange until the next one fails, up to 1.5 s later.
- A RocketMQ client that cannot reach a healthy group chooses its start there when it can, and so skips the messages in between.

## Changed tests

| Test | Finding |
|---|---|
| `GrowthScenarioTest.successorAcceptsNoSend...` | The fault starts at a later message and may use another group; same assertions |
| `StreamDeliveryTest`, turns of cached queues | Replaced with the policy: it asserts an exact oldest-first order instead of an exact round-robin |
| `GroupHistory.isDiscarded` | At least as strict: the replica must have applied the offset or reused the row |
| `TimerBodyStoreTest` | Bodies that are due soon are now written, so the test forbids reads instead of the file. The restart tests assert more than the one that they replace |
| `ScheduleStoreTest`, prefetch | Follows the longer lead. It is looser by those 600 ms, and keeps its deadline and order |
| `ScheduleCrashTest` | Covers more |
| `StorageVerifierTest`, timer without a record | Weaker: one finding among all forged files suffices. Kept, because the run decides which bucket has a live timer |
| `RepairFixture` | Four batches instead of three, to keep three journal blocks |
| `CompactionScenarioTest`, `LiveRecordsTest`, `TimerFiringTest` | They translate record ids to positions; same assertions |
