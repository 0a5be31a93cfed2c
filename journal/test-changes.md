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

Only their author has read these.

| Change | Reason |
|---|---|
| The checker orders timers only within a queue, in runs that seal queues | Weaker in those runs: a predecessor fires its timers independently of its successors |
| `ClusterMetadataTest` allows 18 bytes per range | The format of a range grew |
| `AdminClientTest` expects `GROUP_NOT_FOUND` for an unknown group | A group can now be removed, which has an error code of its own |
| The simulator's transaction resolver accepts `GROUP_NOT_FOUND` | A group is removed only after its transactions are decided |
| The simulator backs up only bootstrapped nodes | An added node has no data before that |
