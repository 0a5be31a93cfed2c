# The deterministic simulator

## Problem

Each module had seeded tests against a fake of its neighbors: Raft with a toy state machine, the broker with a local log, the client
with scripted nodes. Nothing ran them together under faults, and a failure on real processes cannot be replayed.

## Choices

| Question | Choice | Alternative, and why not |
|---|---|---|
| Time | One event queue in nanoseconds | Raft's `SimulatedGroup` steps all nodes every 2 ms, and the client's `ManualRuntime` owns its clock. Neither can share a timeline with the other, so only the disk fixtures are reused. |
| Node assembly | The server's `NodeRouter`, behind a `NodeEnvironment` | A copy would have left out the plan, the directory identity and the rejoin of an empty node. The scrub's gap below was in those files. |
| Network | Ordered connections that stall, time out and reset | Dropping single messages suits Raft, whose own test does it, but the client protocol assumes TCP. |
| Promise checks | The benchmark's `PromiseChecker` | A second checker would need its own tests. |
| State equality | Checksums of checkpoint sections at every eighth block of log, and each index entry once | Replicas publish checkpoints at different positions, so their files are rarely comparable. |
| Path counts | Log statements and file operations | Counters in the product would exist only for the simulator. |
| Hour-long timers | All wall clocks skip together | A node polls 100 times a second, so one idle hour costs as many polls as 100 whole runs. |

## Bugs found

Rates are from the first sweep that showed each bug. Of three sweeps of 100,000 seeds, the first was cut short at about 35%
and the second at about 55%. The third had 13 failures in at least 92,000 seeds. A fourth passed whole on 1d8e3be. A fifth, on
6eb052b, had one timer 5.9 s late in at least 90,000 seeds: with one node stopped, a rebuilding follower retried that node for 5 s. It
now turns to the new leader after one retry interval (`SnapshotTest`). The sixth passed whole on eb21892; see its
[coverage](simulator-coverage.md).

| Bug | Rate | Fix and regression test |
|---|---|---|
| A replica that restarted during a snapshot voted by the entries copied so far, and refused the only complete voter. With the leader's disk wiped, no node could ever lead. | 1 of 600 | The voting point is persisted. `SnapshotTest.uncountedEntriesOfRebuildingFollowerDoNotBlockElection` |
| A restarted leader's commit position was below the start of a rebuilding voter's log. It needed that voter to commit, and a commit to make the voter's snapshot. | 1 of about 35,000 | The voter's entries count in that case. `SnapshotTest.leaderWhoseCheckpointPrecedesTheRebuildingLogCanCommit` |
| Checks kept going to the open connections of producers that had lost power. Each lost check delayed a long-open transaction by 60 s. | 4 of about 35,000 | A silent member loses its credits. `TransactionCheckerTest.memberThatStoppedGrantingIsSkippedWhileAnotherGrants` |
| Timer history was deleted only when a later bucket drained. Once it filled the disk budget, sends were refused, so no later timer came. | 1 of 600 | The leader proposes a fire command for expired history. `TimerCancellationTest.historyExpiresWithoutALaterTimer` |
| After a failed fsync of a vote, recovery synced the file again and trusted it. Linux has marked those pages clean, so a power loss could revert the vote. | No seed; found while modeling that behavior | Recovery rewrites the file. `VoteStoreTest.voteThatWasRecoveredAfterAFailedSyncSurvivesPowerLoss` |
| With a damaged journal, stores that were already open ran a task in the deleted state directory and stopped the node. | 53 of 600 | Journals are now repaired in place |
| A damaged schedule queue block stopped the node at every start. | 11 of 600 | Repair from peers |
| A follower that had paused replication near its disk budget received no entries after its next log restart. | About 50 of 35,000 | The pause ends with the rebuild that follows it |
| A leader with a stalled disk kept leading while a lagging follower needed reads from that disk. Timers were up to 12 s late. | 2 in the third large sweep | It transfers leadership once any follower has synced more. `DiskFaultTest.stalledLeaderIsReplacedWhileAFollowerNeedsReadsFromItsDisk` |
| Compaction spent every pass on small files that it could not merge, so a snapshot that needed it never started. | 5 in that sweep | Such files are skipped. `CompactionPlannerTest` |
| With one damaged marker and an earlier damaged entry, recovery dropped intact, acknowledged entries. | No seed; found while analyzing the marker damage below | It scans above the marker then too. `LogRecoveryTest` |
| The scrub skipped `plan`, `identity` and `current-state`. | 11 of 900 | It covers them |

A snapshot also copies its sender's damaged blocks, with their checksums, to an intact node (1 of 200). That was first judged harmless, since
both nodes repair the damage. An independent check on real processes then lost data by replacing both followers in turn. The fault model
excludes that sequence, because no second node loses data while flipped bits may remain. A rebuilt replica is now shown as a learner
until it has verified its snapshot.

Two seeds of the third sweep (20791 and 72428 at commit e649444) lost a committed entry. One replica had flipped bits in
both its newest marker and its last entry, and then formed a majority with a replica that did not vote by that entry. A power loss
leaves the same bytes, so treating them as a loss would keep some groups from electing a leader after one. The first response
was to exclude the combination from the fault model. That was reverted: each marker block now holds a second copy, which costs no I/O.

## Injected defects

Each was a temporary edit of commit 017e918, run from seed 0. `FixedSeedsTest` runs every seed listed, so it catches each.

| Defect | Edit | First seed | Failed seeds | Check |
|---|---|---|---|---|
| A follower acknowledges before fsync | `Follower` reports its matched position | 0 | 10 of 10 | P1: a committed position is not durable on a majority |
| A checkpoint is published before the index sync | `QueueStore` omits its barrier | 0 | 12 of 20 | I3: damage on an intact disk |
| The same, with no sync of index files at all | `QueueDirectory` omits `sync` | 0 | 14 of 20 | I3 |
| No producer deduplication | `ProducerService` applies a repeated sequence | 1 | 7 of 20 | P1: stored twice |
| No epoch check on offset commits | `GroupState` ignores owner and epoch | 0 | 10 of 10 | A stale commit is accepted |
| A second decision overrides the first | `TransactionService` records it and reports success | 0 | 8 of 10 | P3: both decisions are accepted |
| Firing by the leader's clock alone | `TimerProposer` reads the local clock | 0 | 4 of 40 | P4: 1,584 ms early |
| An empty disk votes | `VoteHandler` and `Candidate` ignore the directory id | 15 | 3 of 80 | Replica states differ |
| A restored disk votes | `Candidate` counts restored voters | 11 | 5 of 80 | Two leaders in one term |
| A message overtakes an open transaction | `TransactionService` reports no key backlog | 0 | 9 of 10 | P2: reordered |
| A buffer leaks | `Leader` does not release its open entry | 0 | 5 of 5 | Leak at a graceful stop |

At commit 1d8e3be, the first failing seeds are 0 for the early acknowledgement, the early checkpoint, the epoch and the second decision,
1 for deduplication, 8 for the clock and 3 for the empty disk.

## Wrong guesses

- **That power loss would expose an early acknowledgement.** Only 1 of 60 seeds showed a lost commit, because the power must fail
  within one disk write. The direct check of commit positions fails every seed.
- **That a client history would expose a missing epoch check.** Progress is a union of handled offsets, so the library's stale commits
  break no promise. This was noticed before the first run, and a probe repeats real commits with an earlier epoch instead.
- **That the 5 s bound was being checked.** An election timeout of 6 s caused no late timer in 60 seeds, since overlapping faults excused
  nearly all of them. A fifth of the seeds now have only single, long faults that excuse nothing. They catch it in 2 of 200 seeds.
- **That uniform bit flips were enough.** Most bytes are padding, and most files are segments. Choosing a kind of file first, and
  preferring headers, found the scrub's gap in `plan` and `identity`.
- **That cancellations covered open transactions.** Dropping their cancellations from a checkpoint failed none of 40 seeds. With more and
  earlier cancellations of transactional timers, it fails 28 of 120.
- Seven failures were the simulator's own. Timer history filled a 4 MiB budget for its hour, and the final digest made a broker forget
  its retired files. A run stopped 1.2 s after a bit flip, because no checkpoint listed the damaged file yet. A
  snapshot's receiver was not counted as damaged if its sender was wiped first. Connections had no connect timeout, and disk images
  omitted empty directories. And a crashed consumer excused late timers for 5 s, although each new leader restarts its 4 s lease: two
  leader changes left its queues without a consumer for 10.6 s. An election now extends the outage of a stopped consumer.
