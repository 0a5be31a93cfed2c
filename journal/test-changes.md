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
one of its key that the application may send again, and [the producer's documentation](../docs/producers.md#order) states the refusal.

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
| Reproducer: [stale block](bug-storage-stale-block-served-as-another-message.md) | Restores a block's previous zeros if no block held a rolled-back message | The same verdict, and it prefers the original fault. **Weaker guard**: it shows that the first segment is gone, but not that the zeros are in a recycled one. `SegmentFaultTest` checks the erasure |
| Reproducer: reset to the latest before an upgrade | Accepts the refusal "needs format version 3" | As strict: its description allowed a refusal, any replay still fails, and the control must succeed |
| `BackpressureTest` | An interrupted send must succeed and keep the interrupt status, instead of being refused | As strict. The old expectation contradicted [producers.md](../docs/producers.md) |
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
