# Changes to fault tests

A fault test that is edited until it passes can hide a defect. A model that wrote none of the changes below compared each with its
predecessor in the Git history, and asked whether it is as strict about the promises and invariants.

## Weaker, and strengthened

All strengthened tests pass without a change to the product, and so did simulator seeds 0 to 1,299 before the last row. The check of zeroed entries
is unproven: in seeds 500 to 1,299, where its calls were counted, no such entry was read.

| Test | Change | What was lost | Now |
|---|---|---|---|
| `LogRecoveryTest`: damage below the marker | Expects the later entries to be kept, instead of a truncation | Only one intact entry was read, and it was not compared | Every entry is read: the damaged one fails, and the others equal the originals |
| `LogRecoveryTest`: lost point | Deletes the last two segments instead of the middle one | The original fault | A second test deletes the middle one, and restarts twice |
| F31 | Expects the cluster's count of `UNKNOWN_MEMBER` errors to rise, instead of rising by one | The probe's error could stand in for that of the request | The request's own error code is compared |
| `ScheduleCrashTest` | 40 seeds instead of 100, without a stated reason | 60 seeds | 100 |
| Simulator: clock steps | At most 2 hours instead of 2 days | Steps beyond the longest timer, 4 hours | 2 days |
| Simulator: I2 | Skips index entries of zeros, which a repair writes for expired ones | It also skipped a live entry that had been zeroed | An entry that was seen before may be zeroed only if it has expired on some replica |
| Simulator: I3 | `DAMAGED_STATE_REBUILT` matches another log statement | Discarding a corrupt state at start-up no longer failed a run on an intact disk | Both statements are checked |
| Simulator: P4 | An election extends an interval that excuses lateness, because it restarts a crashed consumer's lease | It extended intervals in which no consumer had stopped | Only those in which one has |

## As strict

| Test | Change | Reason for the verdict |
|---|---|---|
| `LogRecoveryTest`: lost write | Keeps 19 entries instead of 17 | The two are intact and precede the truncation; the lost point is unchanged. The kept entries are now compared too |
| `QueueIndexStoreTest`: damaged journal | The store is unrecovered instead of throwing | The file is still named, and `FileRepairTest` covers the repair. The test is renamed |
| `ScheduleStoreTest`: damaged bucket | Firing waits instead of throwing | Every timer stays pending. A call of the firing callback now fails the test too |
| `DataDirectoryTest`: damaged identity | Damages both copies, since there are now two | The start is still refused. A test for one damaged copy is added |
| `DiskFaultTest`: single voter | Stops within 20 s instead of refusing to start | It never leads meanwhile. It now must not apply the damaged entry either |
| `DiskFaultTest`: unreadable old entry | Evicts the entry with one large command instead of 40 small ones | The assertions are unchanged. With the old set-up, no read fails and the follower catches up |
| `CommitLogTest`: write stall | Writes the term's first entry before the stall | The same exact durations are expected |
| `FullDiskScenarioTest`: both followers full | Waits for a checkpoint before filling the disks | The same refusal is expected. The other order is added as a test |
| `FullDiskScenarioTest`: paused catch-up | Less traffic, then a forced snapshot | Stricter: the old set-up did not reach the pause |
| `SegmentRecyclingTest`: full disk | Four segments become durable instead of two | The value is still exact, and includes half of the new reserve |
| F12 | Waits for a leader and then for catch-up, instead of for zero apply lag | The same offsets are expected while no consumer runs. F08 and F09 share that wait, and are otherwise unchanged |
| `RepairScenarioTest`: metadata without a leader | Answers after 2.1 s instead of 1.1 s | The product waits longer by design. The answer must now contain the newest topic |
| `RepairScenarioTest`: state pointer | Waits until the snapshot is verified before the kill | The assertions are unchanged, and a new test restarts during the verification |
| `ReplicationTest`: F01 | Delays the followers' disks by 10 ms instead of all disks by 5 ms | That widens the window of an early acknowledgement, and durability is checked at each apply |
| Simulator: state samples | None while a journal awaits repair | That state is unusable and serves nothing. It is sampled after the repeated recovery |
| Simulator: fault durations, targets, bit flips, node stops, excused lateness | Longer and aimed faults; fewer excuses | Stricter |

## Weaker, and left so

Once any disk has had a flipped bit, the simulator treats each node that then fetches a snapshot as damaged, because a snapshot copies
damage. I3 is no longer checked on that node, and later faults excuse late timers. P1 to P3, early timers and the final
`storage verify` are still checked.

The failure that prompted this change was a real risk: replacing the remaining disk next could erase the only intact copy. The
simulator cannot find that, since no second node loses data while a flipped bit may remain.
`RepairScenarioTest.rebuiltReplicaIsALearnerUntilItsSnapshotIsIntact` covers the fix.

## Later changes to the simulator

Each was read by someone other than its author.

| Change | Verdict |
|---|---|
| Bit flips spare either markers or segments | Weaker: it hid a lost entry. Reverted, and the product was fixed |
| Nodes restart once if only their last checkpoint reveals a flipped bit | As strict: every disk must still pass `storage verify` |
| Nodes close right after the final digest | As strict: the digest itself made the broker forget its retired files |
| Clocks skip once more, 30 s into the final recovery | Safety checks are unchanged. It accepts that fired timers' history, which is kept for up to an hour, can fill a 4 MiB budget and so refuse sends. A real node has at least 256 MiB |

## Changes for growth

These are their author's reasons. The next section has the verdicts.

| Change | Reason |
|---|---|
| The checker orders timers only within a queue, in runs that seal queues | Weaker in those runs: a predecessor fires its timers independently of its successors |
| `ClusterMetadataTest` allows 18 bytes per range | The format of a range grew |
| `AdminClientTest` expects `GROUP_NOT_FOUND` for an unknown group | A group can now be removed, which has an error code of its own |
| The simulator's transaction resolver accepts `GROUP_NOT_FOUND` | A group is removed only after its transactions are decided |
| The simulator backs up only bootstrapped nodes | An added node has no data before that |

## Second reading of the changes since ad5a47e

A model that wrote none of them read the changes to existing tests, the simulator, the fault model and the checker. It ran nothing.

It found three checks weaker than the design requires. The remedies below have been applied since, without a further reading. In runs with
seals, a gap in a redelivery of timers is still not detected.

| Change | What it no longer detects | Remedy |
|---|---|---|
| Timers are ordered only within a queue once queues may be sealed | The design frees only timers of *different* queues. But a timer remembers only the first one that overtook it: after one from a successor, a second from its own queue goes unreported. The order of timers at other consumer groups and in redeliveries is not checked at all. Runs without a seal are as strict as before | Keep a key's timer order per queue |
| The simulator's transaction resolver accepts `GROUP_NOT_FOUND` | That error for a group that exists, also in runs without growth. P3 is still checked by the deliveries | Accept it only if the topology lacks the transaction's group |
| The simulator backs up only nodes with open replicas | The condition also excludes stopped nodes, in all runs. Their disks are never an old-disk image, and a node without a backup is erased instead. No check is weaker, but the fault is rarer | Exclude only nodes that were never bootstrapped |

| Change | Verdict |
|---|---|
| `UndeliveredList` resumes its scan | As strict. It resumes only for the same sender, below the lowest `firstIdAfterCompletion` of the skipped messages and below the ids that the list had. A later completion cannot precede those, and every removal resets the prefix |
| `EARLY` has a clock tolerance | As strict in the simulator and on one machine, where it is 0. With remote nodes it is the measured lead of a majority's clocks plus 5 ms, so one wrong clock excuses nothing |
| A driver can tolerate violation types | As strict for Pomelo's driver, which tolerates none. The RocketMQ driver omits `REORDERED` and `STORED_TWICE` from the total unless it is strict, also when it runs against Pomelo's adapter, so read the counts by type there |
| Progress lines omit `LATE` | As strict: the final total includes it |
| Latency limits can apply to events only | Only two new workloads use that scope. Violations and failed sends still count in them |
| Chaos runs use relays only with network faults | As strict: the same faults and checks |
| Final simulator checks cover the machines in service | As strict: those are all machines, except spare and removed groups |
| The simulator uses concurrent markers in about half of its seeds | Stricter. It draws no further random number for that |
| Draining waits for inherited subscriptions; `TOPIC_NOT_FOUND` and `QUEUE_SEALED` fail a run | Stricter |
| `CommitLogCrashTest` runs in both marker modes | Stricter: the sequential mode keeps its seeds and entry sizes |
| `GroupMemberTest` expects the leader before the other follower | As strict: the same two faults, deadlines and handled messages, in the new order of preference |
| `NettyRuntimeTest` expects the second request on the first connection | As strict: it still requires the reassembled frame and the lost-connection error |
| `StreamDeliveryTest` expects log order from disk instead of turns | As strict for the new policy, with a further test that a fired timer does not wait. Prefetching each block once is now asserted for fetches only |
| `ScheduleStoreTest` expects gradual prefetching | Weaker in lead time, as intended: all 300,000 bodies 4 s before the first is due instead of 29 s, in 100 steps per call instead of 2. It also bounds the early reads now |
| `TimerFiringTest` reads the body from memory | Stricter: it compares the bytes after an eviction, for two delays |
| `ControllerTest`, `ClusterMetadataTest`, `AdminClientTest`, `TopicLimitsTest` | They follow a changed limit, format, error code and message. None tests a fault |
| `ClusterCommandTest` expects certificates instead of a refusal | As strict: other hosts still get no unsecured node without `--insecure` |

## Second reading of the changes since fe53309

A model that wrote none of these changes compared each test with its version on fe53309, or with its first version if it is newer.

| Test | Change | Verdict |
|---|---|---|
| `TimerCheckTest` | An outage restarts the 5 s instead of removing the bound | Stricter. Two cases that were excused now expect `LATE`, none went the other way, and both sides of the new boundary are tested to the millisecond |
| `PurgeCrashTest` | A tenth of the commands send timers to a deleted queue, and sweeps run | As strict: the same seeds, and exactly the live timers must fire, in order. Firings of the deleted queue are ignored, so this test does not show that a sweep removes anything |
| `MessageCommandTest`, `ConsoleOutageTest` | Kill the leader and a follower instead of two fixed nodes | As strict. A leader that survives its followers can give a complete answer until it steps down, so the old tests could fail on correct behavior. The assertions are unchanged, and one is added. Neither test now covers the loss of both followers |
| `DueTimesTest` | Absolute times are realistic, and the born time is no longer a parameter | As strict. A time that has passed on the node's clock must still be kept to the millisecond, and the row that expects no delay is unchanged. The test no longer allows the producer's clock to turn a timer into a plain message |

### The independent check's `failed_with_majority`

The rule allowed a send with the default timeout to fail only if it overlapped a period without a majority or a leader. It flagged 16 sends
that were refused with `PREDECESSOR_REJECTED` just after an election. The promises allow those: P2 forbids storing a send before an earlier
one of its key that the application may send again, and [the producer's documentation](../docs/developers/producers.md#order) states the refusal.

The new rule excuses a further send only if all of this holds: it was *refused*, with that code; an earlier send of the same producer, topic
and key failed and is itself excused; and it was called before that send's result. The other messages of its transaction fail with it. Five
new mutations break one condition each, and the rule must report them. A new rule, `acknowledged_behind_failure`, checks the converse, which
nothing checked before.

## Second reading of the changes since 0728fbfe

The same model read every change to an existing test or to the simulator that removes or alters a line, up to commit 7fd651f9. It ran none
of them. Changes that only follow a new name or signature are not listed. It wrote the changes in `bench` itself, so those have had no second
reader: `CarrierLimiterTest` and one test of `PlotTest` were deleted with the classes that they tested.

| Test | Change | Verdict |
|---|---|---|
| `PartialSubscriptionScenarioTest`: unknown start | Expects each message once and in order, instead of a replay, and no assigned queue during the outage | Stricter about order. It now requires that a new consumer that starts at the latest gets nothing while other broker groups are down |
| `PartialSubscriptionScenarioTest`: expiry | Expects no expiry during another broker group's outage, and expiry after it | Stricter about P1. No case now checks expiry after a restart of the broker group during that outage |
| `CommitLogTest`: durable after the marker | Reads the durable point just before the marker's sync | As strict, and it now fails if that sync is omitted |
| `CommitLogTest`: write stall | Pauses the log writer instead of the marker writer | The same exact durations. A stall in the marker's sync alone is no longer tested |
| `ConcurrentMarkerTest` | Two tests of deleted helpers became tests of read-only recovery | Stricter: they use a real flipped bit, and fail on any write |
| `StorageVerifierTest`: timer without a record | Forges the position plus one, instead of 1 | As strict for a position inside the log. No test now shows what the verifier does with a position before its queue's creation |
| `QueueIdReuseTest` | Expects ids to wrap around, instead of a refusal | As strict: exact ids, which must skip those in use |
| `CommitPacerTest`, `PacingIntervalTest` | A warm-up of 10 s instead of 1 s, a narrower range, and another shortest interval | Weaker in how soon pacing begins, and stricter afterward. Neither tests a promise |
| `AdmissionSchedulerTest` | Six large batches instead of eight; the light client is second instead of fourth | As strict: five batches wait in both versions |
| `OverloadScenarioTest` | Allows the light client 100 ms instead of 300 | Stricter |
| `ArchitectureTest` | Refuses cycles among all packages, except through `PomeloClient` | Stricter |
| `FieldParityTest` | Accepts any cluster name, and lists fewer differences | Stricter |
| Simulator: recovery paths | Recognized by log markers instead of text | As strict: each statement that marked a repair has its marker |
| `PurgeCrashTest`: coverage guard | See the next section | As strict: the same bound for each seed, on six times as many seeds |
| `RawClient` | Skips the node's probes of silent clients | As strict: every other request is still returned |

## The coverage guard of `PurgeCrashTest`

After the order of index syncs changed, its 20 seeds purged 4,383 timers, and the guard asks for 10,000. No correctness assertion failed. Over 120
seeds, the code before and after purged 112,741 and 114,887, and blocks of 20 seeds ranged from 8,118 to 32,928 before. The guard was thus measuring
chance. The test now runs those 120 seeds, which include the first 20, and asks for the same 500 timers a seed.

## Tests that start their own cluster

`UnreachableLeaderTest` failed twice on a loaded machine, both times before its partition: the consumer's first route query timed out or failed.
It and `BroadcastSequenceTest` now run alone, as `StoppedBroadcastTest` does. Their steps, limits and assertions are unchanged.

The test of `LateQueueTest` was first a part of `SubscriptionChangeTest`. It was isolated because it saturates the shared cluster, on the guess that this had made other
tests' sends time out. The guess was wrong: they timed out again, and [rocketmq-overload.md](rocketmq-overload.md) has one real cause.

## Changes for 0.3.0

A model that wrote none of these changes compared the tests of 826a0891 with those of 5a480dc3, and two newer tests and two reproducers with their
earlier versions. It read them and ran none. The history checker lost no line.

| Test | Change | Verdict |
|---|---|---|
| Simulator: upgrades | Begin at format version 1 or 2, instead of always at 1 | **Weaker for version 1**, which gets half as many runs. The checks are the same. The added random draw changes the run of each upgrade seed |
| `TransactionCheckerTest` | Expects an unreadable record to be checked after its repair, instead of at once without its key | Stricter about P3's decision: an empty key caused wrong rollbacks. **Weaker about progress**: a record that is never repaired is never checked |
| `SecuredClusterTest` | Repeats a start with a wrong secret until it gets 40100 | **Weaker about the code**: it allows another one for 70 s, although the node's retryable period is 5 s. Every attempt must still be refused for its credential |
| gRPC tests: setup | Three run at a time, as configured, instead of about 40. Each node first gets a send, with retries | **Weaker**: less load, and a slow or failed first send to a node of the shared cluster fails no test. Assertions and timeouts are the same |
| `ElectionTest`: long transfer from the leader (new in 0.3.0) | The transfer has a rate, 1.8 MB/s | **Weaker**: it required a stable leader at any rate. A second test requires that one at 60 kB/s is replaced, and that its equally slow successor is not |
| `CodecPropertyTest` | Seven more types may decode from a prefix | **Weaker for these**, as their optional last fields require. An accepted prefix must still lose no byte |
| `FieldParityTest` | A half message in another broker group must have an offset that names this group, instead of -1 | As strict: the documented value is compared exactly, with the group that delivers |
| `SplitResetScenarioTest`: replay (new in 0.3.0) | Waits for the move that follows the split before it plans the reset | The same assertions, but **narrower**: no case has a split alone. `resetChangesNothingIfACallDoesNotReturn` begins right after a split, but completes no replay |
| Reproducer: [stale block](bugs/storage-stale-block-served-as-another-message.md) | Restores a block's previous zeros if no block held a rolled-back message | The same verdict, and it prefers the original fault. **Weaker guard**: it shows that the first segment is gone, but not that the zeros are in a recycled one. `SegmentFaultTest` checks the erasure |
| Reproducer: reset to the latest before an upgrade | Accepts the refusal "needs format version 3" | As strict: its description allowed a refusal, any replay still fails, and the control must succeed |
| `BackpressureTest` | An interrupted send must succeed and keep the interrupt status, instead of being refused | As strict. The old expectation contradicted [producers.md](../docs/developers/producers.md) |
| `ConsoleOutageTest` | Expects "at least" before partial sums | Stricter: the same numbers, and two more assertions |
| `VersionNegotiationTest` | The current version instead of 2 | As strict: the group begins at the current version, which is now 3 |
| `BroadcastSequenceTest` | Fills a queue before the split that seals it | As strict: the same queues and assertions |
| `StockClients`, `GrpcProducer` | `close` fails after 120 s | Stricter: it had no timeout |

The changes to `LocalLogStorage`, `FakeCluster`, `ScriptedBrokerGroup`, `QueueIdReuseTest`, `ProduceBodies`, `WellBehavedClient`, `FrameFuzzTest`,
`GrpcScenario`, `RocketMqClients`, `LastEntryTest`, `ScrubTest`, `VolumeRollbackTest`, `LocalReplicatedLog`, `SimulatedNode`, `FilterEvaluatorTest`,
`OrderFlowTest`, `PeerNetworkTest`, `RequestDecoderTest`, `Scenario`, `LoadedBucketTest` and the POM files are mechanical: new arguments, extracted
methods, wider visibility, version numbers, and added cases or optional faults.

Another model that wrote none of them read the changes after 276302ac.

| Test | Change | Verdict |
|---|---|---|
| `ExtremeOperationsTest` | An `IllegalStateException` caused by a `RemotingException` counts as a refusal | **Slightly weaker**. The unwrapped exception was already accepted |
| `EarlyExpiryTest`: deleted topic | Waits up to 5 s for the deletion before the 60 s timeout starts | **Marginally weaker**. One deadline for both would restore it |
| `EarlyExpiryTest`: small file systems | The first refusal has a deadline | Stricter |
| `AbandonedSendTest` | Waits until the route names each leader | The same assertions, but **narrower**: no route names a suspended follower |
| `RestoreTest` | Clears the member's messages before the restart, because a reset request resumed it early | At least as strict: the comparison covers every delivery since the restart |
| `FailureCopyTest` | The properties are 2 bytes larger, and one more must be refused | Stricter |

The changes to `BlockedRebuildTest`, `PromotionTest`, `GroupRemovalGuardTest` and `InProcessNode` are mechanical, and `SendRefusalTest` lost only its mark.

## Second reading of the changes since b76fbab8

A model that wrote none of them compared each test with its version on b76fbab8, or with its first version if it is newer. It read them and ran none.
The history checker in `bench` lost no line.

| Test | Change | Verdict |
|---|---|---|
| `SendAttemptTest`: restart with an earlier clock | An expected failure that required the first attempt to be stored became a test in `RepeatedSendTest` that requires its refusal, and a stored retry | **Weaker**: the remaining refusal counts as correct. An expected failure with the old assertion would restore it |
| `RepeatedSendTest`: attempts of a half message | The first attempt is unacknowledged. After an acknowledged one, a second test has an abandoned attempt refused, and a waiting client's retry is an expected failure | **Weaker about duplicates**, and stricter about loss. [No rule avoids both](bugs/remoting-calls-share-transaction.md) |
| `SelfAssignmentTest`: pull consumer after a reset (new) | The commit that must be refused is above the group's offset instead of below it. A new test requires that a lower one counts | **Weaker**: an outdated commit may now undo a forward reset. The old expectation made [another consumer skip messages](bugs/remoting-pull-consumer-moved-after-finished-reset.md) |
| `OffsetSequenceTest`: lite-pull replay (new) | The replay may arrive in two parts with a commit between them, and an outdated report must be ignored | **Weaker about progress**, and stricter about the reset. An expected failure keeps the old steps, for one message |
| `RestoreTest` | A third consumer, and a sleep of 2 s before the restored nodes start | Stricter about broadcast consumers, but **weaker in timing**: the two earlier consumers needed no sleep. A case with only those and no sleep would restore it |
| `MigrationTest`: selected queues, delay levels and retries | Moved to `MigrationScenarioTest`, which CI runs. It has two brokers, a raw send-back and a timer of 20 s instead of 12, and no longer expects "Moved 3 pending" | The same exact deliveries, but **weaker guard**: the delay level and the timer may fire on the source and move as backlog. Longer delays and the count would restore it |
| Remoting tests: `junit-platform.properties` | Ten run at a time on 32 cores, as configured, instead of all | **Weaker**: less load on the shared cluster. Assertions and timeouts are the same |
| `CodecPropertyTest` | Six more types may decode from a prefix | **Weaker for these**, as their optional last fields require |
| Simulator: restarts of outdated nodes | While a group is not active, every node below the controller's format version is restarted, instead of only one that has joined the controller | **Slightly weaker** about P4, because each restart excuses late timers. This happens only after the random faults. Restarting only the nodes that the removal needs would restore it |
| `SplitTopic` | Runs for 2 s before it plans any reset | The same assertions, but **narrower**: none of these resets now begins right after a split, including that of `resetChangesNothingIfACallDoesNotReturn` |
| `MajorityLossTest` | The refused message has a fixed `UNIQ_KEY` | The same code, but **narrower**: a generated key, which stock clients send, can now get code 1 instead of 14 |
| `AbandonedSendTest` | Contacts each leader while it waits for the route | The same assertions, but **narrower**: the route need not return to the leader without that request |
| `OffsetSequenceTest`: seek after a reset, offset of a deleted topic (new) | Pulls have the lite-pull flag, as that client's do | **Narrower**: they no longer cover a `DefaultMQPullConsumer`, which may keep a deleted topic's offset. The second test has one more assertion |
| `OffsetSequenceTest`: stopped broadcast group (new) | Waits until the controller knows the group, and expects the reset's refusal | As strict about the subscription, but **narrower**: no reset precedes the controller's record |
| `MemoryScenarioTest`: waiting move | Waits for the group's removal, and stops its nodes before the final check | Stricter about the removal, and **narrower**: those nodes are not checked |
| `GrowthTest`: group that no longer exists | Uses the new request `ABANDON_GROUPS` at format version 3 | Stricter: it checks two refusals and the resulting metadata. **Narrower**: no case has an earlier version |
| `OffsetSequenceTest`: new topic, lock in a rebalance (new) | The raw client reports and answers as a stock one does, and follows one empty response | As strict: the same messages and lock |
| `RepeatedSendTest`, `RawClient` | Clients answer probes, unless their attempt is abandoned | As strict: the attempt with a short timeout still comes from a silent client |
| `LimitsTest`: overdraft | A small charge passes after 1 s and a large one after 3 s, instead of both after 2 s | As strict for the new rule: both sides of each boundary are tested, and `AccountTest` bounds the average rate |
| `SendRefusalTest`: lowered budget | Three nodes restart with smaller options and take three budgets of sends, instead of one node that keeps the large options | Stricter: the old test lowered no option, and sent nothing. See [its runs without the fix](bugs/storage-lowered-disk-budget-refuses-sends.md) |
| `DeadTimerSpaceTest` | The topic has an unlimited quota | As strict: its timers still fill the disk |
| `DeadTimerTest` | A handle with another due second must get `TIMER_NOT_FOUND`, instead of success | Stricter: the old expectation was the bug |
| `BlockedRebuildTest`: last copy | Checks the installed snapshot after the bodies, instead of before | As strict: the same two assertions, neither of which tests a deadline |
| `GrowthScenarioTest`: postponed move (new) | A pause outdates the move's first step, instead of 50 rapid changes | As strict: the race no longer depends on the seed, and the move has 3 s instead of 5 |
| `MovingApplications` | No member starts during the switch | As strict: such a member stayed on the source, against the documented procedure |
| Simulator: P4 | Overlapping faults and six more kinds excuse lateness only if they affect two machines of a group, cut all power or skip time | Stricter: no interval is newly excused |
| Simulator: `StateDigest` | Skips the new section `deletion-pass` | As strict: it holds one replica's compaction progress, and every earlier section is still compared |
| Independent check | Allows one more copy only for each recorded resend, gives the ordered gRPC consumer all messages, and drops the exceptions for its overlaps and for silent hosts. A checked transaction's timer has a deadline | Stricter in each. New mutations cover the copies, the overlaps and the deadline |
| Benchmarks with RocketMQ's client | Pomelo runs with `--strict` | Stricter: duplicates and reordering now fail |

The changes to `BrokerGroup`, `SimulatedGroup`, `CheckedMachine`, both `Scenario` classes, `StoppedBroadcastTest`, `PendingTimersTest`,
`AcknowledgedTimersTest`, `SessionLimitsTest`, `PeerNetworkTest`, `RevocationTest`, `TopologyRecoveryTest`, `GrpcFailoverTest`,
`OperatorCommandScenarioTest`, `DropPolicyScenarioTest`, `SharedTopicOutageScenarioTest` and the load test in `MigrationTest` are mechanical, and
`TimerCancellationTest`, `CommandSafetyTest`, `DeliveryAttemptTest`, the gRPC `RepeatedSendTest`, `LastEntryTest`, `PromotionTest`, `PartialRestoreTest`,
`AccountTest`, `SplitTransactionScenarioTest` and `RecoveryFaultTest` lost only marks of expected failures.

Every other class that has lost a line since 5a480dc3 is named in an earlier section, except two. `GrpcTarget` is the row "gRPC tests: setup" there, and
`Simulation` is "Simulator: upgrades"; both verdicts hold. The P4 row above covers `FaultScheduler`, `FaultType` and `Targets`, and the row of
outdated nodes covers `Machine`.

## Second reading of the changes since 6c7e44d1

A model that wrote none of them compared each test on 9027c7ea with its version on 6c7e44d1. It read them and ran none.

| Test | Change | Verdict |
|---|---|---|
| `RestoreScenarioTest`: each witness alone | Moved the controller's leadership to node 0 first, so that the rollback undid no vote for the controller | Reverted with [the fix](bugs/rollback-repeats-controller-term.md) |
| `OffsetSequenceTest`: broadcast consumer across a split | An expected failure passes with a raw client that now reports as an orderly consumer. The later delivery is asserted too | Stricter for that consumer, but **weaker** for one that is concurrent or has no readable report: it still reads the successor early, and no expected failure shows that |
| `MigrationScenarioTest`: three tests of retries and invisible messages | Those that are due in an hour or more must be pending on the target, instead of delivered at once, [which was the bug](bugs/migration-retry-arrives-early.md) | Stricter about due times, but **weaker about delivery**: body, count and topic are read from the stored timer. No consumer receives a migrated invisible message or the refused retry. A case with a short delay would restore each |
| `CodecPropertyTest` | `CommitOffsetsResponse`, `ProgressReplacement` and `TransactionList` may decode from a prefix | **Weaker for these**, as their optional last fields require |
| `FileRepairTest`: both copies lost on every replica | Requires a pending confirmation of the metadata, and proposes it | As strict about loss, but **weaker about availability**: the group no longer has to serve without a controller |
| `SubscriptionRegistryTest` | Confirms the metadata after a new id epoch | The same assertions, but **narrower** for the same reason |
| `LeaseTest`: new leader waits a full lease | The owner sends heartbeats until the election | **Narrower**: a silent owner [no longer gets a full lease](bugs/broker-election-restarts-silent-lease.md). A new test checks its remaining lease to the millisecond |
| `LeaseTest`: truncated removal | Nothing is applied before the truncation, and the standby is silent too | **Narrower**: the member need not survive if its suspension was committed and only its removal truncated |
| gRPC `RepeatedSendTest`: attempts through different nodes | Both attempts have one client id, instead of two | **Narrower**, and correct: merging two clients' sends [was a bug](bugs/grpc-distinct-sends-deduplicated.md), which a new test forbids |
| `MajorityLossTest` | Waits until the route names the leader | The same assertions, but **narrower**: no route names a killed follower |
| `MigrationScenarioTest`: selected queues | The retry has delay level 3 instead of an hour | The same deliveries, but **narrower**: the retry may move as backlog. The new `movesEachKindOfPendingDelay` restores "Moved 3 pending" |
| `OffsetSequenceTest`: offset of a deleted topic (two tests) | The stale pull must return all five new messages instead of `PULL_OFFSET_MOVED`, and the group's offset is the new base instead of 0 | As strict: nothing is skipped, and the stale commit has no effect |
| `LeaseTest`: only the first election prolongs a lease | The queue moves 1 s earlier | As strict: both sides of the deadline are tested |
| `RestoreScenarioTest`: send to a removed queue | A new case at format version 2 may resend after a refusal | As strict: the two earlier cases allow no refusal |
| `EarlyExpiryTest`: drop topic on small file systems | Sends two budgets with no refusal, instead of stopping at a required one | Stricter: another topic must still be writable afterwards |
| `RequestSequenceTest`: lock that guards the offset | The other client's commit must fail, instead of succeeding without effect | Stricter: the offset assertion is the same |
| `NamespaceTest`: second namespace | The broker must refuse the send and name the owner, instead of any `MQClientException` | Stricter about the send. The route query may now succeed |
| `SplitTopic` | No longer runs for 2 s before it plans a reset | Stricter: this undoes the narrowing in the previous section |
| `DropPolicyScenarioTest`, `RecoveryFaultTest`, `TruncatedRecordTest`, `SplitTransactionScenarioTest` | Each lost the mark of an expected failure, and gained assertions or cases | Stricter |
| `FullVolumeStartTest` | A second case refuses every write | Stricter |
| History checker in `bench` | Timers after a seal have a successor for each key and queue, instead of none | Stricter: a gap in their replay now fails, and other messages are checked as before |

The changes to the existing tests in `SecuredBackupTest`, `SendWindowTest`, `RequestFuzzTest`, `VolumeRollbackTest`, `AbandonedSendTest`, `RestoreTest`,
`AcknowledgedTimersTest`, `SendSchedulerTest`, `FilterEvaluatorTest`, `PartialRestoreTest` and `AuthorizationTest` are mechanical.
`RevocationTest` and the restarted broadcast consumer's test in `OffsetSequenceTest` lost only marks of expected failures.

## Second reading of the changes from 9027c7ea to bacf884c

A model that wrote none of them read them, and ran the first four rows. Each result is from one run on an overloaded machine.

| Test | Change | Verdict |
|---|---|---|
| `HandlerPoolTest`: slow calls that overlap | Waits for one call before virtual time runs to the revocation | As strict, and the old test was wrong. With workers that start 500 ms late, it finds the same watermark of 0, and the new one passes. Both pass with calls that return 3 s late |
| `UnreachableLeaderTest` | Starts all adapters before its clients with a timeout of 1 s | As strict about the failover, because a stock consumer's heartbeats reach every node before the partition anyway. **Narrower** before it: the change hid [a slow first query](bugs/remoting-first-route-query-times-out.md), for which the node was at fault. The old steps still failed with that fix, so the change stays. `AdapterPreloadTest` covers the fix |
| Reproducer: [stale block](bugs/storage-stale-block-served-as-another-message.md) | Replaced by `LostWriteTest` | The old one was wrong: it required old records in a recycled segment. Without the erasure, the new one reads "declined" for "accepted", and it checks every replica. It did not check that the segment was recycled, which is **restored**. **Narrower**: simulated nodes, plain messages, and not the optional case of a leader's block |
| Reproducer: [snapshot that fills the disk](bugs/storage-snapshot-fills-disk-and-never-ends.md) | The timers' topic has `--backlog-quota 1GiB` | As strict: 0.2.0 still stays a learner with 0 MiB free, and bacf884c installs a snapshot of 220 MiB within the same 50 s. Both runs needed a send timeout of 240 s instead of 40 s to load their data |

The changes to existing tests in `OffsetSequenceTest` and `RestoreScenarioTest` are mechanical. `EarlyExpiryTest`, `RestoreTest`, `StoredOffsetTest` and `SegmentSplitTest` only gained tests.

## Changes from bacf884c to 57950bc6

An independent model read them, and ran nothing.

| Test | Verdict |
|---|---|
| `recallCancelsAnEarlierAttemptOfAnObjectWithAnOldKey` supplied the new announcement itself | Weaker. The unannounced case is an expected failure again |
| `failsIfTheSourceReplacesCopiedMessages` omitted a lower end offset, to save 30 s | Weaker. The case is restored |
| `ResetFaultScenarioTest` finds the leaders before it pauses its operator | **Weaker.** It timed out after the fencing requests were added. No case now has an operator that knows no leader |
| `SplitResetScenarioTest` waits 0.5 s instead of 5 s for a start at format version 2 | **Weaker.** The refusal after a longer wait is tested for a split, but not for a move |
| `ClockSpreadTest` replaces an expected failure of `EntryTimestampTest` | Narrower, and justified: no timestamp satisfied both that test and its opposite. Format version 2 keeps the bug, without a test |
| `CrossGroupRetryTest` opens a telemetry stream | Narrower. `ProducerFailureTest` has an expected failure for the other case |
| `rolledBackControllerRepeatsNoTerm` | Stricter: it had rolled back a node outside the controller |
| `replayOfAPredecessorWaitsUntilItsSuccessorIsUnlocked` resets all queues | As strict: this form fails without the fix too |
| All others | Mechanical or stricter |

`MajorityLossTest` expected the definite refusal, code 14, for a message with an assigned `UNIQ_KEY`. That [can be a retry](bugs/history-refused-send-delivered.md), and now gets code 1.
The test requires 14 for a message without a key, and 1 for the assigned one. An independent model read the change, and found it as strict.

## Reading of all changes from 5a480dc3 to 45b502ec

A model that wrote none of them read each of the 64 tests and checker files that had lost a line. The verdicts in the sections above hold. These files had none, or none by name:

| Files | Change | Verdict |
|---|---|---|
| `PromiseChecker`, `RecentMessages`, `RedeliveryChecker` | Timers after a seal have successors within their key and queue | Stricter: their replays were not checked. Other messages have the same scope as before |
| `checker.py`, `mutations.py`, `RecordingProducer`, `RocketMqProducer`, `GrpcProducer` | Resends and transaction checks are recorded. `stored_twice` is split from `offset_not_unique`. The ordered gRPC consumer may no longer overlap | Stricter: one copy for each resend instead of any number, and a deadline for a checked transaction's timer. Both rules keep a mutation |
| `GrpcConsumer`, `History` | The ordered gRPC consumer gets all orders instead of a sixteenth | Stricter, but **narrower**: no gRPC consumer of this check has an SQL filter now |
| `remote.py`, `run.py` | No interval excuses a Remoting consumer's late timers after a silent host | Stricter. The faults are the same |
| `RestoreScenarioTest` | Its first test no longer waits 2 s before the fault | As strict: the same fault and assertions |
| `SendSchedulerTest`, `SendWindowTest`, `SimulatedClient`, the simulator's `pom.xml` | New arguments, a getter, the version | Mechanical |

Two weaker tests are restored:

| Test | Now |
|---|---|
| `ResetFaultScenarioTest` | Each seal also runs with an operator that knows no leader. One of these four cases times out, because the pause leaves no time to follow a redirect. That is accepted only for the paused read, if nothing is delivered afterwards, and if the repeated command gives the exact deliveries |
| `SplitResetScenarioTest` | The refusal is tested for a move too. After it and another 5 s, a commit and a new start must leave no gap |

### Runs without the fixes

The bugs' files have the results. Three tests still passed with their fix reverted, and each has a new test beside it that fails:
those of [the certificate metric](bugs/security-certificate-metric-ignores-authority.md), [the send window](bugs/remoting-send-window-spreads-outage.md)
and [a lowered disk budget](bugs/storage-lowered-disk-budget-refuses-sends.md). One run also found [a new bug](bugs/client-reset-names-removed-queue.md).

26 tests of `OffsetSequenceTest` that were added together with fixes ran in their first form on the parent of their commit. Of these, 23 failed at a
check of the behavior, `searchByTimeIncludesWhatALaterDecisionReleases` only in its case of a rollback. Later forms were not run this way.

| Test | Result without its commit's fixes |
|---|---|
| `searchByTimeIncludesAnOverdueTimer` | Passes, [as known](bugs/remoting-search-by-time-skips-later-messages.md) |
| `pullConsumerOfANewGroupCommitsAnOffsetThatItHasChosen` | Passes. No bug's file cites it as its test |
| `resetOfAPredecessorRewindsItsSuccessorInAnotherBrokerGroup` | Inconclusive: it failed earlier, by [another bug](bugs/remoting-reset-names-removed-queue.md) |

## Second reading of the changes from 45b502ec to 0dc24288

The same model read them. The next section covers its own changes.

| Test | Change | Verdict |
|---|---|---|
| `RepeatedSendTest`: unannounced attempt with an old key | The expected failure is replaced by unit tests, and by one for a retry after 11 s | Justified: it stored that attempt itself, which a node no longer does. But no test showed that the adapter waits. **Restored** by `RemotingFuzzTest#timerWithAnAssignedKeyIsStoredOnlyAfterItsAnnouncement`, which fails without that wait |
| `AcknowledgedTimersTest`: `fenceOutlastsARestart` | The expected failure is replaced by a test of the fence history, and three in `RecentTimersTest` | Changed with the design: a restarted node still forgets a fence, but no longer counts for the majority. **Narrower**: none of them combines a real fence with a restart |
| `AcknowledgedTimersTest`: evicted report | A denial is expected 2.5 s later, and one more query must report a conflict | Stricter about cancelling another call's timer, and weaker about recognizing a retry, as intended |
| `MajorityLossTest` | The uncertain send has an empty `UNIQ_KEY` too | The same codes, but **narrower**: neither failing send has a generated key |
| `DropPolicyScenarioTest`: retained sealed queue | Lost its mark, requires the exact replay, and covers a split. An expected failure remains for the size limit | Stricter |
| `SilentProducerTest` | The healthy member answers checks while the half messages are prepared | As strict: the same count and limit. The old member could let its own checks time out. Its author saw it still fail with a uniform choice of members |
| `PromoteSurvivorTest` | Also checks which logs are promoted | Stricter |
| `CertificateExpiryTest` | Certificates are signed by their issuers | As strict, with one more case |

The changes to `SendRefusalTest`, `SecuredBackupTest`, `RawConsumer`, `RecentTimersTest` and `StaleChangeScenarioTest` are mechanical.
The client's `ProducerFailureTest` and `OffsetSequenceTest` each lost the mark of an expected failure, and keep their assertions.

## Second reading of that model's own changes, and of those from 0dc24288 to 3b5ab77f

Another model, which wrote none of them, read them and ran none. It agrees with the verdicts on `SilentProducerTest` and `CertificateExpiryTest`.

| Test | Change | Verdict |
|---|---|---|
| `ResetFaultScenarioTest`: seal during a reset or redelivery | Adds the cases of an operator that knows no leader | Stricter: the earlier cases keep their steps and accept no timeout. Any of the four new ones may time out and repeat its command, not only the one that does now |
| `SplitResetScenarioTest`: start at format version 2 | Adds a move, and a test of the refusal after 3 s | Stricter: the split keeps its steps, and must leave a sealed range |
| `DatabaseGuardTest` | Requires 240 refusals within the same timeout instead of one, and waits for the guard's read before the last call | Stricter about the shared deadline, but **narrower**: a call between the connection's release and the end of the read may now be refused too, because the deadline has passed |
| `RetentionServiceTest`: lag | The setup is shared with a new expected failure | As strict: the same steps and assertion |
| `FuzzedAdapter` | Can ignore one type of request | As strict: it ignores none by default |
| `ReleasedDataTest` | Adds the data of 0.3.0 | Stricter |

`ResetFaultScenarioTest`, `RemotingFuzzTest`, `CertificateExpiryTest`, `SegmentSplitTest`, `SendRefusalTest`, `OffsetSequenceTest` and
`DropPolicyScenarioTest` otherwise only gained tests.

A further model read the change to `OptionalFeatureScenarioTest.consumerWritesTraceRecords`, and found it as strict. It now sends after the consumer's `start()`, with the same assertion and timeout.

## References with checksums

The verdicts on these changes are in the next section.

| Test | Change | Why |
|---|---|---|
| `TopicLimitsTest#defaultQuotaStopsSeveralUnsubscribedTopicsBeforeTheDiskFills` | The share's range moves from 0.46–0.48 to 0.455–0.475 | The quota counts index entries, which are 8 bytes larger |
| `TimerCancellationTest#slowDiskRefusesNoCancellation` | Expects the unknown result instead of `NONE`, and also that no timer fires | An unverified cancellation says so |
| `KeySearchTimeLimitTest#searchFindsALookupKeyBeyondTheTimeLimitOfItsScan` | Replaced by `#resultThatLacksAMessageBeyondTheTimeLimitSaysSo`, which is weaker | It needed an index, and contradicted `#incompleteScanDoesNotReportThatNoMessageHasTheKey` |
| `TruncatedRecordTest` | The former expected failure passes the reference's checksum. The other two pass none | They still test the erasure |
| `StorageVerifierTest` | Its forged entries have the wide layout | |
| `QueueIndexCrashTest` | Entries have the new fields, and the version rises during most runs | |

## Release 0.4.0

A model that wrote none of the changes read every hunk that removes a line from a test, the simulator or the benchmark since 0.3.0. It ran none of those tests.
Of the three deleted classes below, it checked only that their subjects were replaced. Renames and new parameters are omitted.

| Test | Verdict |
|---|---|
| `KeySearchTimeLimitTest` | Weaker. The expected failure demanded a complete result, and its replacement only a mark. Such a search still omits messages |
| `RecoveryFaultTest` | Weaker. The expected failure demanded a start without space; the test now expects that start to fail, and the next one to recover everything |
| `BatchTransactionTest#committedBatchOfAManagerThatIsNoBeanSucceeds` | Weaker by design: the first batch fails and is repeated as single messages. That is the cost of acknowledging no rolled-back batch |
| `shortTimersCauseNoCompaction`, `backlogThatIsBeingConsumedIsNotCopied` | Narrower. The assertions are the same, but the topics keep no history, since compaction now preserves it on purpose. They no longer bound the copying with the default retention |
| `slowDiskRefusesNoCancellation` | As strict about the effect, and now checks that the timer never fires. The caller's result is unknown instead of success |
| `TopicLimitsTest` | As strict: the range has the same width, and the bound on the sum is unchanged |
| Refusals in `MajorityLossTest`, `SendSchedulerTest`, `RemotingConnectionTest`, `FailureCopyTest`, `OffsetSequenceTest` | The codes follow the new contract, which promises a refusal less often. `MajorityLossTest` still requires that the message never arrives |
| Remoting `RepeatedSendTest` | Tests of the search for copies have lost their subject. Two expected failures pass. A lost acknowledgement now fails the recall and names the copy. Half messages are awaited, since a rollback replaces their merging |
| `recallKeepsTheTimerOfAMuchEarlierCallWithTheSameKey` | Deleted. Its timer was unacknowledged, which a recall may now cancel. `SendHistoryTest` adds acknowledged sends of one object |
| gRPC `RepeatedSendTest` | Stricter where it counts stored timers instead of comparing responses. Its recall of a keyless copy under another client id is gone, since that id is now part of the identity |
| `RecentTimersTest`, `AcknowledgedTimersTest`, `TimerSequencerTest`, the search in `RecallHandleTest`, the announcement in `RemotingFuzzTest` | Their subjects are gone |
| `SecuredBackupTest` | Its subject, the inference from the log, is gone. Every backup of unknown security now needs `--insecure` for an open cluster |
| Cases for serving at format versions 1 and 2, in `GrowthTest`, `ControllerTest`, `ProducerServiceTest`, `VersionNegotiationTest`, `NodeMessagesTest`, `TopologyRecoveryTest` and the simulator | Their subject is gone. Upgrades with a full stop have new tests |
| `TruncatedRecordTest`, `StorageVerifierTest`, `QueueIndexCrashTest`, `LostWriteTest`, `PartialRestoreTest`, `PromoteSurvivorTest`, `SnapshotTest`, `ArchitectureTest` | As strict or stricter |
| `ScheduleCrashTest` | As strict, but it runs only versions 1 and 2, so it checks no timer's checksum or 64-bit key hash after a crash |
| Several JVMs for a module | The assertions are unchanged. `@Isolated` now holds only within one JVM, so such tests share the processors |
| Nodes without the optimizing compiler | Less coverage of races that only its reordering exposes. `integration-tests` keeps that compiler |

## Splits, moves and operations in the controller

A model that wrote none of these changes read each hunk that removes a line from a test, the simulator or the benchmark's checker from 846cabda to 8a923756,
also in tests that are newer than 846cabda. From 55118199 to 846cabda it read `ResetFaultScenarioTest`, `SplitResetScenarioTest`, `SendAttemptTest`, `CodecPropertyTest`,
`PartialRestoreTest` and `SendHistoryTest`. It ran only the classes of the first table.

It did **not** read: the other tests of that earlier range; new tests, except as replacements; hunks that only add lines, except in the simulator's checks and operator and in `NodeOperationsTest`; a test's versions between its first and its last; the line order of
`PartialSubscriptionCases` and `LegacySubscriptionScenarioTest`, which it compared with their predecessor as sorted lines; `checker.py` and other scripts; and any later commit.
By its author's account, `checker.py` now excuses a late timer in `upgrade_sealed.py` by an outage of the group that fired it, instead of the one that issued its id,
and takes old clients' offsets and ids from a final replay.

### Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `ReassignmentTest`: 333 groups | The limit on a move's delta rose from 1,000 bytes to 192 KiB, and that of 128 KiB on the image was dropped | Both **fail**, as [expected failures](bugs/growth-move-sends-whole-topics.md). The limit of 192 KiB stays too |
| `GrowthHistoryTest` | Overlapping calls were only printed. Wrong lookups had become failures already | Overlaps fail it, and one run passed. Duplicates, failed requests and late timers are still only printed |
| `ConsumerFailoverScenarioTest` | An expected failure's fault moved from 700 to 500 ms | 700 ms is a case again, and passes. The bug remains at 500 ms |
| `MoveFaultTest` | 10 seeds instead of 20, without a stated reason | 20, which pass |
| `ResetFaultScenarioTest#resetThatDies…` | They pause the operator, which no longer interrupts a reset | `#resetThatLosesTheControllerLeavesNoGap` passes |
| `SplitResetScenarioTest`: a successor's outage, two cases | A start at the latest behind a transaction, with an outage of the key's new group | `#startAtLatestKeepsAKeyThatIsCommittedDuringAnOutageOfItsNewGroup` passes. The start precedes the outage, since no other group has the key |

### Weaker, and left so

| Test | What was lost |
|---|---|
| `SplitResetScenarioTest`: two redeliveries | The running call's message is delivered again, as documented and as in an unsplit queue |
| `GrowthScenarioTest#controllerAcceptsChangesWhileTheSourceOfAMoveIsDown` | A new topic's moving key no longer accepts sends while the source is down, because the shard stays there. The test sends another key, and checks no refusal |
| `OffsetSequenceTest#selectorKeepsItsQueue…` | This expected failure is deleted, although a split still reorders a selector's messages. That known issue has no test |
| `OffsetSequenceTest`: early end of a pull | The broadcast and lite-pull cases. `#waitingPullEndsAtASplit` and `#pullBehindASiblingsMessageEndsEarly` cover clustering push consumers |
| `RestoreTest#consumerWithItsOwnOffsets…` | After a second restore it expects the saved messages again, which is the price of [skipping none](bugs/remoting-broadcast-skips-after-restore.md) |
| `StoppedBroadcastTest#checkRestart` | It waits 1.5 s, so it no longer shows that a new consumer gets no timer of the preceding second. Its checks for skipped messages are unchanged |
| `GatherTest` | The history is checked after the merge instead of after the gather. A loss or reordering in either still fails it, but no random history is read between them |
| `FieldParityTest#transactionWithTwoChecks` | A check count may repeat |
| `SealedQueuesDataTest` | The conversion may take 1 minute instead of 15 s. The checks moved to `SealedFixture` |
| `MoveHistory` | Timers of sealed queues are exempt from its order of timers, and a repeated successful cancellation may time out once its record is gone |
| `OperationFault`, `MoveClient` | The first accepts a call that ends with "continues in the controller", the second an expired session. The final state is checked as before |
| Simulator: `ConsumerApplication` | A delivery counts when its call starts, so an acknowledgement before the end of a call would go unnoticed. Overlapping calls now fail a run |
| Simulator: `BrokerAudit`, `GroupHistory` | The audit skips history in another group, and accepts a failed read if that is unavailable or the replica has dropped its log for a snapshot. A record may have its offset in a split's other queues, and a second offset after a merge, which only `MergeScenarioTest` has |

### Obsolete

| Test | What keeps the assertion that users see |
|---|---|
| `GrowthTest` | `ReassignmentTest` and `RecoveryTest` have every case. Shards are bounded instead of ranges |
| A reset or redelivery that "changes nothing if a call does not return" | It now completes. The long calls of `SplitResetScenarioTest#replayWaitsForTheRunningCall` and `#redeliveredOriginalWaitsForTheRunningCall` keep the order |
| Resets and starts at format versions 2 and 3 | `StaleChangeScenarioTest#resetIsRefusedDuringARollingUpgrade`, `SplitResetScenarioTest#subscriptionAtLatestKeepsTheMessagesBehindATransaction` |
| The removal of an empty sealed queue during a reset | `ResetFaultScenarioTest#resetFollowsAQueueThatIsSplitOrMovedDuringIt` |
| Handover queries, and their number in one poll | `GrowthScenarioTest#laterSplitDoesNotNeedTheFormerGroup`, `RepeatedSplitScenarioTest#keyKeepsItsOrderAcrossManySplits` |
| `HandlerPoolTest`, `HungHandlerTest`: the old owner serves the other keys | `ConsumerMoveScenarioTest#closingMemberKeepsTheKeyOfItsCallDuringAMove`, in which the next owner does |
| `OffsetSequenceTest`: locks of predecessors and successors in a replay | `#memberOfAChildReplaysItsInheritedMessagesAfterAReset`, `#replayAfterASplitFollowsTheNativeCallOfItsKey` |
| `TopologyRecoveryTest#groupThatWasDownDuringThePromotionRejoins` | `GroupAdoptionTest#groupThatWasDownDuringThePromotionDeliversWhatItOwes`, which needs an operator's command |
| Six cases of `PartialSubscriptionScenarioTest` at format version 4 | They run at version 3 in `LegacySubscriptionScenarioTest`. At version 4, a first start needs the controller, and the cases with an isolated group check order and expiry |
| `SharedTopicOutageScenarioTest`, `FullRoundScenarioTest`: one group's outage stops expiry | The same assertions, with the controller down too |
| `NodeOperationsTest#rollingRestart…`, `GrowthScenarioTest#moveCompletesWithoutTheController…`: a first start without the controller | The same assertions for an existing subscription. `PartialSubscriptionScenarioTest#onlyCreationAndDeletionNeedTheController` checks the refusal |
| `SuspensionTest`, `RequestFuzzTest`: requests that brokers no longer serve | The logged command, and the requests of operations |

### As strict or stricter

The checker and `TimerCheckTest` order timers across splits again. `RestoreScenarioTest` accepts no refusal, `RetryIdTest` requires the native id of a consumer's own copy,
and `FixedSeedsTest` must reach more events, in as many seeds as that takes up to its limit. The tests that lost the mark of an expected failure keep their assertions, except
`OffsetSequenceTest#broadcastLitePullThatRestartsBeforeItPollsAChildSkipsNothing`, whose old one required its bug's cause. `CodecPropertyTest` lets ten more messages end early, and compares
`minRetentionMs` in the enclosing ones. Offset bases must rise, instead of having fixed values. `SendHistoryTest` only gained lines. The other changes follow a new name, signature, request or set-up.

## 0.4.0, after that reading

A model that wrote none of these changes has read them. Its verdicts follow the table, and cover only the tests that they name.

| Test | Change |
|---|---|
| `ConsumerCloseTest` | It expected the next member to own three of four queues, which with key leases holds only briefly. It now expects all four, and that the running call's successor waits |
| `ArchitectureTest` | `AdoptedTopics` may send `CHANGE_PROGRESS`, to create a subscription |
| The tests of released data | They take a file lock, because their fixtures share ports |
| `GroupPartitionProxy` | A partition starts once all sources are identified. On a host with thousands of sockets, the pending scans had stalled the clients' links too, in two of four runs of the suite |
| `SubscriptionScenarioTest#deadLetterThatItsGroupWouldSkipIsDeliveredOrKept` | Its topic now has the `drop` policy, because other stopped groups get the letter (`#stoppedOrderedGroupGetsItsDeadLetter`) |
| `TruncatedRecordTest` | It reads through the log's reader, which verifies the entry, instead of `RecordRead` |
| `DropPolicyScenarioTest#redeliveryToAStoppedGroupWithARetryTopicOverlapsNoCallOfAnotherMember` | Its topic has four queues instead of one, and its handlers fail until both members have joined. Before, the same steps in a `drop` topic ceased to show the overlap after an unrelated change of timing |
| `StaleCommitProbe` | It omits a queue whose previous epoch has a key lease, under which a commit is valid. Growth seed 143 probed with epoch 4 while the member held that lease |
| `ReassignmentTest#deltaOfOneMoveIsBelow1000BytesAt333Groups` | It measures the controller's answer to a group instead of `getUpdateSince`. `#noStepOfAMoveSendsTheUnchangedRanges` replaces the test with a limit of 192 KiB |

### Verdicts of the second reader

None hides a bug of the product.

| Test | Verdict |
|---|---|
| `PartialSubscriptionScenarioTest#resetCoversAGroupThatLacksTheSubscription` (42520266) | As strict. Without the wait for the controller's election, the start fails with a clear error after the simulated client's random request timeout of 1,102 ms. The default is 10 s |
| `LegacySubscriptionScenarioTest#importCompletesASubscription…` | As strict: the blocked links leave the conflict to the import, as before the finalization existed. The empty answers are no loss at format version 3, because the test causes them by rewriting each request's sequence. Without the blocked links, the case with a later start fails with that rewrite and passes without it, both at version 3 and across the upgrade |
| `StaleCommitProbe` | Weaker, as key leases require. It reads the leases from the broker's own state, so it cannot notice one that lasts too long, and nothing in it checks what a commit under a lease may change. `FixedSeedsTest` still requires a rejected commit |
| `ConsumerCloseTest` | Stricter: the running call's successor must stay undelivered for 1 s while the next member owns its queue |
| `ArchitectureTest` | It was weaker than stated: `AdoptedTopics` was exempt for all seven frame types. It now is only for `CHANGE_PROGRESS`, in which it names no queue |
| The tests of released data | As strict. All three classes that open a release's data take the lock |
| `GroupPartitionProxy` | As strict. It omits only the scan of a connection that is already closed |
| `SubscriptionScenarioTest#deadLetterThatItsGroupWouldSkipIsDeliveredOrKept` | As strict. The refusal is still asserted where it applies, and the former set-up must now deliver |
| `TruncatedRecordTest` | Stricter: it has the case without a checksum too |
| `DropPolicyScenarioTest#redeliveryToAStoppedGroup…` | As strict. The same steps are an expected failure in a `drop` topic, so they still detect the overlap |
| `ReassignmentTest` | Stricter: it measures the decoded answer, and compares the whole metadata after each update |

## Tests that changed with the speed work, spares, object storage and the standby

A model that wrote none of these changes has read them.

| Test | Verdict |
|---|---|
| `MonitoringTest`: series | Weaker: a node may have 400 instead of 175, for the histograms of seven stages. It still fails if series grow with its 30,000 queues |
| `UpgradeScenarioTest`, `ReleaseArchive`, `SealConversionTest` | They finalize the upgrade and wait for it, and also check the warning and a refused finalization. As strict |
| `ClusterLayoutTest` | Five controller members from five groups on, and no host has a majority. As strict |
| `AuthorizationTest`, `CodecPropertyTest` | They exempt the new `IDENTIFY_GROUP` and the extended `PeerHello`. The others are unchanged |
| `PeerNetworkTest`, `RelayTest` | The expected failure with io_uring is gone, since a secured node cannot use it. A secured relay therefore has no test on io_uring |
| Raft's `GroupFixture` | Stricter: it checks the ages of renewals. It no longer draws the handover's command type, which changes what each seed does |
| `RoundPacerTest`, `PacingIntervalTest`, `CommitPacerTest`, `ZeroFillTest` | The earlier cases remain at full pacing, or at a stated rate, and new ones are added |
| `LogWorkload`, `LostWriteTest` | Stricter: recycled segments keep their entries |
| `GroupHistory` | With an archive, an entry from before format version 4 matches its completed form. Other seeds are unchanged |
| `ConsoleTest`, `StandbyRegionTest` | As strict, with the role in its new column; stricter, without its expected failure |
| `MonitoringTest`: the standby's metrics | As strict together with `StandbyCommandTest`, which scrapes them. Neither checks a standby node's export |
| `SelfHealingTest` | It failed once in the suite with 315 failed sends of an unrecorded kind. On one core it has thousands of unsent messages and no refusal, and on two it passes. A change to ignore unsent messages was rejected, because it hid a slow broker. Its assertions stay, and its two tests under load now run alone |
| `ArchiveTest#removalOfTheSource…` | A new test, whose limit rose from 1,000 to 5,000 steps after it failed. Its fixture copies one message in a step |

With the [split delay](bugs/remoting-timers-late-after-rebalance.md), the shared cluster of `rocketmq-tests`, `GrowthLoadTest`, `PositionRun`, `SubscriptionRun` and `StockConsumerScenarioTest` set it to 0, so their splits are as before.
`SplitTimerTest` is rewritten: its expected failure required a consumer that never queries its route to find a child. Each consumer now queries it once, during the delay, and has the same limit of 5 s.

`BroadcastSequenceTest` failed by chance. All three causes were in the test, whose assertions are unchanged. It then passed 10 times in a row, in 13 s each.

| Symptom | Cause | Change |
|---|---|---|
| Queue 1 had no message | The split gave its only message, whose key is random, to its child | Queue 1 is filled after the split too |
| That second fill timed out, with "not found" and a maximum offset of 0 | The fill's observer pulled without a heartbeat or an expression, which only a push consumer does, and so counted as a broadcast one. A parent [defers](remoting-growth.md#splits) such a consumer for 2 minutes unless it starts the children, and a deferral states no offsets. The move and the cold node played no part | The observer pulls with an expression, as a pull consumer does |
| It took 58 s | For the same reason, the node asked the observer for its offset table at its first pull of each of three children. `RawClient` does not answer, so each waited for the timeout of 10 s | The same |

## Redelivery and the reuse of spares

| Test | Change |
|---|---|
| `DropPolicyScenarioTest#redeliveryToAStoppedGroupInADropTopicOverlapsNoCallOfAnotherMember` | It was an expected failure. It now requires that each redelivery is refused and stays listed, repeats them once the members run, and keeps its assertions |
| `AutomaticReplacementScenarioTest#pausedLeaderResumes...` and `#clientWithOldMetadata...`, `SelfHealingTest#lostNodesAreReplaced...` | They set `spare-reuse=any-group`, since they need a node that changes its group |
| The simulator's seeds with spares | Half of them set it |

## Second reading of the changes since 416b3305

A model that wrote none of them read each hunk that removes a line from a test, and every hunk of the simulator's main code, up to 6edbe34a. That includes the changes above for the split delay, `BroadcastSequenceTest`, redelivery and spares.
It ran only the restored test. It did not read new tests, except as replacements, nor the scripts in `tools`.

| Test | Verdict |
|---|---|
| `SplitTimerTest` | The new cases are stricter, with seven consumers and the same 5 s. But the rewrite dropped a passing case: a consumer that finds a child only after the split gets its timers. **Restored** as `#memberThatMissesTheDelay…` |
| Simulator: `TransactionResolver` (seed 112) | Weaker, and left so. After any group's removal, it accepts `TRANSACTION_NOT_FOUND` for every reported decision, also one that a remaining group has made and should remember. Undecided transactions, runs without a removal and the deliveries of P3 are checked as before. The limit is now in the [guarantees](../docs/guarantees.md) |
| Simulator: `HandlerCalls` | Weaker, as the documented interrupt requires, and narrow: the call must have run for 5 s, and an operator must have tried to dead-letter its own message. A refused attempt counts too. The main workload has no exemption |
| Simulator: `GrowthOperator.isSettled` (seed 100854) | As strict: one exact size, now that for the final groups. It calls the product's `countMembers`, so it cannot notice a wrong rule, which `ClusterLayoutTest` checks |
| Simulator: `spare-reuse`, sealed queues | Stricter: both values of the setting occur, and upgrades with growth check a conversion. The new draws change what those seeds do |
| `split-delay` of 0 | As strict, since consumers find a child after its split, as before. `GrowthHistoryTest` and the simulator's seeds keep the default |
| `BroadcastSequenceTest` | As strict. The consumer's requests and assertions are unchanged. Only the observer's pulls and the fill changed |
| `HandlerPoolTest#batchThatSwallowsTheInterrupt…` | As strict: an acknowledged, interrupted batch still loses `b1`. With one worker, the batch always has both keys |
| `FixedSeedsTest` | As strict. The growth seeds moved to `GrowthSeedsTest`, with the same range and assertions. Only the threads and the heap grew |
| `BlockedRebuildTest`: slow chunks | As strict: the same 1.2 s, in a shared method. The slow snapshot under load is a new test, which also compares the bodies |
| `GrowthScenarioTest#moveCompletesWithoutTheController…` | As strict. It asks the one surviving founding member, and two are down as before |
| `GrowthScenarioTest#rebalanceSeparatesTwoBusy…` | As strict about the rebalance. Its set-up no longer requires that exactly two of four new topics are in one group |
| `DropPolicyScenarioTest#redeliveryToAStoppedGroupInADropTopic…` | As strict: all 32 messages are handled, without an overlap. It passes by a refusal, so a stopped group in such a topic gets no ordered redelivery |
| `OperatorCommandScenarioTest#deadLetterThatIsRefusedAfterItsCheck…` | As strict. Its timeout is 5 s instead of a random one from 1 s, which could end within the partition of 1.5 s, before the expected refusal |
| `SelfHealingTest`, two cases of `AutomaticReplacementScenarioTest`: `any-group` | As strict for that value. The default has `#replacedNodeServesOnlyItsFormerGroupByDefault` |
| `ArchiveReplayTest`, `KeySearchTimeLimitTest`, `ArchitectureTest`, `RejoinAfterGroupRemovalTest`, `StandbyRegionTest`, `MergeScenarioTest`, `StockRequestScenarioTest`, `GrowthHistoryTest`, `ObjectStorageTest` | As strict or stricter: the former cases and assertions remain, with shared set-ups |

The other changes follow a new signature or getter.

It also read the remaining tests that have lost more than 10 lines since 55118199.

| Test | Verdict |
|---|---|
| `ReleasedDataTest` | Stricter. The verification and the restart moved to `ReleaseArchive`, and it checks the imported subscriptions and the data of 0.4.0 |
| `SplitTransactionScenarioTest`, `RetentionServiceTest` | Stricter: four expected failures pass with their assertions |
| `SplitTopic` | A move has the same 30 s, and the checker no longer expects sealed queues, which is stricter. It no longer asserts a seal, since there is none |
| `ScriptedBrokerGroup` | It now serves `BEGIN_LEAVE`, so the client's tests no longer cover its refusal at format version 1, at which no group serves |
| `AssignmentTest`, `TestMember`, `OperatorCommandScenarioTest`, `LocalReplicatedLog` | Renames, and the removal of a method that the interface has lost |

## After the last reading

Each test failed once in the suite, at e465c78f or 92c36efd.

| Test | Failure | Change |
|---|---|---|
| `OffsetSequenceTest`, `RequestSequenceTest` | A lock request on the busy machine got the new error after 850 ms | They repeat it up to six times, as the stock client would. Their assertions on the locks are unchanged |
| `ArchivedTopicTest` | After a restore, a split topic's lag was 6,263 instead of 6,200. The inferred cause is the documented estimate for an index that is not read within a second | It waits for the exact value |
| `SealConversionLoadTest` | A key's first two messages were handled in reverse order. Its gRPC consumer group was not FIFO, so nothing promised that order. That this is the only cause is inferred | The group is FIFO. It then got no new message in 70 s before the conversion, presumably behind the sealed queues' open transactions, so that step now waits for any message. The final assertions are unchanged |

## Changes for 0.5.0

These are the present verdicts on the changes from 416b3305 to 437a6d1f, and on those of the previous section. Models that wrote none of them
read each hunk that removes a line from a test, the simulator or a benchmark script. A changed file that is not named here or under
[the reading up to 6edbe34a](#second-reading-of-the-changes-since-416b3305) is as strict or stricter: it follows a signature, shares a set-up, gains assertions or loses an `@ExpectedFailure`.

| Test | Verdict |
|---|---|
| `SealConversionLoadTest`'s first wait, `ArchivedTopicTest`'s wait for the lag, the repeated lock requests of `OffsetSequenceTest` and `RequestSequenceTest` | **Weaker, and not restored.** Each former form failed by chance |
| Simulator: P4 behind an archived backlog (seed 400035) | It was weaker, and is reverted |
| Simulator: the new `OffsetHistory` | **Weaker than its first form, and not restored.** It accepts any absent entry of a copy, so it cannot notice a copy that loses a message. Exempt only what the source has expired |
| `RejoinOutcomeTest`: a move that only its target has shipped | Narrower than its first form: it moves a backlog, and no longer history |
| `MoveSizeLimitTest`, `AuthorizationTest`, `CredentialRevocationTest` | As strict. The first requires 0 bytes for archived copies, where a positive size [was a bug](bugs/departed-shard-trims-archived-topic.md). The second lets a consumer send the new `GET_STANDBY_END` |
| The history check's `upgrade` | It upgrades a second native consumer before the finalization, so none of 0.3.0 runs after that. Not run |
| Simulator: `BrokerAudit` | Weaker by one case: it accepts a `LogRangeException` from a node that has stopped since the read began |
| `PartialSubscriptionScenarioTest`: a missed deletion | Narrower. It stops three nodes instead of two; the former fault has its own test, for [a bug](bugs/partial-deletion-keeps-old-progress.md) |
| `PendingOperationTest` | Narrower: one queue in one group replaces four in two, because the former sequence is now refused |
| `CodecPropertyTest` | Narrower: five more types and the `regions` file may end early, as those of 0.4.0 do, but must encode to the same prefix |
| `ManyQueuesTest` | Narrower: an explicit quota replaces the automatic one, whose refusal is documented |
| `ObjectStorageTest` | Narrower: it no longer has an outage with lagging uploads, which gave `DISK_FULL` and no loss |
| `PullConsumerScenarioTest` | Narrower: it avoids the first rebalance, whose replay has its own test |
| `OffsetSequenceTest`: a new broadcast consumer | Narrower: it pulls the parent first, as a stock client does |
| `AutomaticReplacementScenarioTest`: five replicas | Narrower: the stopped nodes are no longer a whole zone, which is not replaced |
| `OperationTest` | Narrower: its sender discards `CLOSE_SESSION`, so it cannot notice a missing or early one |
| `RepairScenarioTest`: damage to several files | Narrower for the new linked segments only: it damages the first, since the last also starts the log |
| `ProducerPacingTest`, `OrderFlowTest`, `RepairFixture` | Narrower, with the intended behavior. The last no longer copies full segments |
| `ArchivedTopicTest`, `MonitoringTest`, `ClientCommandsTest`, `AuthorizationTest`, `PositionRun` | They lose the checks of the removed pause and statistics, and the first has no connected members |
| `bin/test`, `GrowthLoadTest` | The same tests run, but those tagged `latency` or `idle-machine` meet less load |
| Simulator: `Targets` | Stricter: a flipped bit excuses late timers only until it is repaired |
| `QuotaPolicyTest` | As strict: both sides of the limit for pending timers, which rose from 53% to 67% |
| `ReleasedDataTest` | As strict, except that it strips whitespace from bodies. Its new fixture of 0.4.0 was not inspected |
| `RemovedBrokerSearchScenarioTest` | Stricter. It sends its requests together on one connection, as a client does, and compares a key of each broker. With 19b043d4 reverted, two of three cases fail, both for duplicates, so none was seen to fail for an omission. The third guards against the fix's own risk |
| `PromoteSurvivorTest`, `KeySearchTimeLimitTest`, `SplitTimerTest`, `GroupFixture.checkDurability`, `AutomaticReplacementScenarioTest` at format version 4 | Restored by 7144b67e. A member that misses a split's delay has its limit of 5 s again, as an expected failure |
| `benchmarks/interfaces` | As strict as the deleted `benchmarks/grpc`: `grpc` has `--strict` and the three endpoints, and nodes and generator have the same pinning |

### Tests that 0.4.0 weakened

| Test | Now |
|---|---|
| `ScheduleCrashTest` | **Restored.** Its 100 seeds also run at the current format version, and compare checksums and 64-bit key hashes |
| `MoveHistory` | **Restored in part:** a key's timers must be in order within each sealed queue. A repeated cancellation may still time out |
| Selectors across a split | Restored: `SelectorSplitTest#selectorKeepsItsOrderAcrossASplit` is an expected failure |
| `GatherTest` | Still narrower. Its former check, before the sealed queues are removed, fails in 4 of 20 seeds, with duplicates or a missing message. The inferred cause is that it reads one queue after another while they merge: the same seeds pass after the merge |
| `GrowthHistoryTest` | Still weaker: it only prints duplicates, failed requests and late timers. A bound needs the times of its faults |
| `RecoveryFaultTest` | Still weaker: a start without space to repair the manifest fails. A start without the reserve is tested |
| `StoppedBroadcastTest`, `DatabaseGuardTest`, `shortTimersCauseNoCompaction`, `backlogThatIsBeingConsumedIsNotCopied` | Still narrower. The former assertions contradict the intended behavior |
| `ArchiveTest`, `SealedQueuesDataTest`, `MonitoringTest` | The raised limits remain: 5,000 steps, a minute, and 400 series |

### Earlier reproducers that no longer reach their trigger

These verdicts rest on reading.

| Bug | Test | As strict? |
|---|---|---|
| `recovery-returning-node-erases-abandoned-entries` | `PromotionTest#returningNodeKeepsEntriesBelowTheStartOfTheLeadersLog` | Yes, on simulated replicas: the log is kept, and `log_diverged` is reported |
| `recovery-discard-log-leaves-no-leader` | `PromotionTest#abandonedLogIsElectedAfterTheOthersAreDiscarded`; `PromoteSurvivorTest` for `storage verify` | Yes, but the election has no witness files |
| `storage-snapshot-fills-disk-and-never-ends` | `BlockedRebuildTest#snapshotThatDoesNotFitBesideTheOldStateReplacesIt` | Yes, on a simulated disk, with a backlog and without timers |
| `outside-remoting-skips-long-dead-letter-topic` | `FailureCopyTest#pullOfATopicWhoseNameClientsCannotDecodeIsRefused` | Yes: a refused pull has no offset to commit |
| `outside-remoting-vip-channel-fails` | `ClientOptionTest#producerWithTheVipChannelSends` and `#consumerWithTheVipChannelCanRebalance` | Yes. The second is an expected failure |
| `outside-remoting-restarted-producer-gets-no-checks` | `ClientOptionTest#restartedProducerWithoutTopicsGetsChecks` | Yes, as an expected failure. No test checks the documented `setTopics` |
| `recovery-backup-copies-diverged-replica` | `ClusterBackupTest#copyOfAnAbandonedHistoryIsRefused` | **No.** It refuses one controller copy. No test backs up and restores messages beside a diverged node |
| `recovery-promotion-at-format-1-skips-messages` | `PromotionTest#groupOfVersion1ServesAtVersion3WithoutItsLostNode` | **No.** It checks the version, and has no consumer. No group serves at version 1 any longer |
| `remoting-finished-predecessor-blocks-locks` | `SelfAssignmentTest#completedHandoverSurvivesARestartButNotAReset` | **No.** It checks the stored handover, without an outage or a client. `HomeGroupOutageTest` has that outage for moved queues |
