# The commit log is the Raft log

## Problem

A send is acknowledged after fdatasync on a majority, and one group should take 200,000 messages of 1 KiB a second. A Raft log in front of
a separate message store writes every body twice. Three more requirements shape the choice:

- Indexes, transactions and timers refer to a message by its byte position, which must be equal on all replicas.
- An empty, old or corrupt disk must be repaired from peers, and must not vote as if it had lost nothing.
- The production classes must run in a seeded single-thread simulation.

## Libraries considered

This comparison comes from reading parts of the source of Apache Ratis (`4e7e63cf5`) and SOFAJRaft (`dff2cb67`). Neither was benchmarked.

| | Apache Ratis | SOFAJRaft |
|---|---|---|
| One copy of a body | Possible: with `StateMachine.DataApi`, the application writes, flushes, reads and truncates the data. Ratis still keeps its own log of the entries, so there are two logs to sync and to reconcile. | Possible: `LogStorage` is replaceable (the default is RocksDB). It is a blocking interface that exchanges `LogEntry` objects by index. |
| Corrupt log | `CorruptionPolicy` either throws or returns the entries before the damage. | With entry checksums enabled, `LogManagerImpl` reports an I/O error to the node. |
| Simulation | `FollowerState` is a thread that reads the system clock, the log worker creates its own executor, and timeouts come from `ThreadLocalRandom`. | `NodeImpl` calls the static `Utils.monotonicMs()` and `ThreadLocalRandom`. |

So the double write alone does not rule out either library. But with both we would still write the log, its recovery and the disk repair
rules ourselves, and neither could be simulated without a fork. We wrote the Raft core, and accept that it has no production history.

## Decisions

**Every entry carries the membership.** With membership entries, a replica needs a history to undo at truncation, a copy in each checkpoint,
and a log scan at recovery. Repeating it costs 62 bytes in an entry that is padded to 4 KiB anyway, and recovery reads one entry.
Its cost showed up in simulation: that entry can be damaged although it is below the checkpoint, so recovery must always verify it.

**A rebuild copies the log first and the checkpoint last.** The retained log can be a thousand times larger than the checkpoint. Sending the
checkpoint first would pin its files during the whole copy. Instead, the follower restarts its log at the leader's start and uses ordinary
replication, which is already flow-controlled and resumable. The first sketch let that follower count and vote by its new log. It could
then hold the longest log while being unable to lead, and block every election. It now does not count, and votes by its old log.

**A restored disk keeps its directory id.** Treating it as an empty disk is simpler, but a group whose three directories were all moved
would have no voter left. Its vote counts in a unanimous election instead, which compares all logs without a separate protocol.

**Leadership transfer has no draining phase.** Blocking proposals until the target catches up turns a slow target into an outage. The leader
hands over only to a voter that has already been sent the whole log, and otherwise keeps serving. Requests in flight are retried and deduplicated.

**Timeouts count only the time in which the node ran.** After a long pause, the leader's messages are probably waiting in the socket.

**Clock readings are not extrapolated.** A reported time is one that the clock has certainly passed. This makes a timer up to one heartbeat
(50 ms) late, out of an allowance of 5 s.

## What testing found

10,000 seeds of `RandomFaultTest` pass. A sample of 1,000 seeds contained 6,967 elected leaders, 2,420 installed snapshots, 1,183 membership
changes, 602 recoveries from log damage, 590 completed restores and 261 step-downs for a stalled disk.

- The first 100 seeds found two crashes: the damaged last entry above, and a truncation that invalidated a pending read of committed entries.
- The simulation missed a bug that killed every follower on real sockets. `duplicate()` of a pooled Netty slice has its parent's indexes,
  and the simulated network delivered plain buffers. It now delivers pooled slices.
- We assumed that random power loss would expose an acknowledgement before fdatasync. With that defect injected, all 100 seeds and the
  power loss test still passed; only tests that stall a disk failed. The simulation now checks majority durability at each first apply.

17 defects were injected, one at a time. The two marked * passed all tests at first, and got new ones.

| Injected defect | Caught by, among others |
|---|---|
| A follower acknowledges before fdatasync | 100 of 100 seeds |
| The leader counts its own unsynced entry | 89 of 100 seeds |
| An entry of an earlier term commits by counting * | `entryOfEarlierTermCommitsOnlyWithEntryOfCurrentTerm` |
| Apply passes the commit position | 4 of 100 seeds |
| A vote is sent before it is durable | `voteIsNotSentBeforeItIsDurable` |
| Two votes in one term | `nodeGrantsOneVotePerTermAcrossPowerLoss` |
| A vote ignores the candidate's log | 28 of 100 seeds |
| A damaged node votes by its shortened log | `f11ReplicaWithFlippedBitVotesByItsMarkerAndIsRepaired` |
| A rebuilding node votes by its new log * | `uncountedEntriesOfRebuildingFollowerDoNotBlockElection` |
| An empty disk counts toward commits | `erasedFollowerDoesNotCountTowardCommits` |
| A restored disk counts toward commits | `restoredVoterDoesNotHelpDeposedLeaderCommit` |
| A restored disk's vote counts | `copiedDirectoryNeverHelpsElectLeaderWithoutData` |
| No leader stickiness | `f04BlockedLinkToOneFollowerLeavesLeadershipStable` |
| Timeouts include the node's own pause | `pauseOfAllNodesCausesNoElection` |
| Snapshot files are not synced | `powerLossAtEveryIoCallOfRebuildIsRecovered` |
| A transfer does not pin its checkpoint | `slowTransferKeepsItsCheckpoint` |
| The majority time is the leader's clock | `MajorityClockTest` |

## Real processes

Three nodes on one 32-core machine ran `flash-sale` at 29,200 messages/s, in two runs of 60 s. Other work overloaded the machine (load
average about 100), so these are not latency figures. No send failed, no promise was violated, and there was no election without a fault.

| Fault | From the signal until the next leader was elected |
|---|---|
| SIGKILL | 182, 184 and 189 ms |
| SIGSTOP | 853 and 1,187 ms |
| SIGTERM, with leadership transfer | 104 ms |

The slowest acknowledgement took 2.4 s, in a window with a kill, so most of that delay was not the election. [chaos.md](chaos.md) traces it.
An erased follower copied about 0.9 GB of log and a 19 MB checkpoint, and voted again 5.4 s after its rebuild began.
