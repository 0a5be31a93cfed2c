# Review of raft, storage and server

A model that wrote none of this code did the reading. A candidate counts as confirmed only if a test showed it.

## Pass 1, at b4da530

Read whole: elections, replication, apply, checkpoints, snapshots, repair, version negotiation and the witnesses; the commit log's write and
read paths; the `schedule`, `staging` and `index` packages; the relay, the client listener and the logins; and, from `broker`, `RecordIds` and
the `timer` package. Of the rest, the changes since fe53309 were read, except those in `server.cluster` and the console's scripts.

| Candidate | Result | Test |
|---|---|---|
| Nodes that are rolled back together elect a leader before a producer has reconnected. Its commit is then older than the new term, and is ignored | Confirmed in 20 of 20 seeds: no restore generation began, so nothing reset the clients that were ahead. See [rollback-witnesses.md](rollback-witnesses.md#late-witnesses) | `VolumeRollbackTest.witnessAfterTheElection...` |
| A topic is deleted between two steps of a purge | Confirmed: 4,096 of its timers stayed counted and pending. The replacement bucket now inherits the need for a census | `ScheduleStoreTest.queueDeletedDuringAPurge...` |
| `storage verify` skips the replica of a node that joined the controller after the broker's checkpoint | Confirmed with an assembled directory. It is now verified. Its damage is a warning, since the checkpoint cannot tell joining from leaving | `VerifyScenarioTest` |
| A witness objects to a group that has lost nothing | Not so in 700 seeds | `RandomFaultTest.witnessesNeverObject...` |
| A relayed connection cannot change its event loop with io_uring | Its author had found and fixed this meanwhile | `RelayTest` |
| The leader applies an entry that its disk lacks, and then crashes, steps down, truncates or checkpoints | No case found: two other disks have the entry, the tail cache keeps it, and the checkpoint waits | |
| A restored staging page serves another record's body | No case found: pages are checksummed, and hold only committed positions below the checkpoint | |
| A purge keeps a timer and drops its cancellation, or compaction drops the record of a timer that fires | No case found: a new leader restarts the purge, and a cancellation follows its timer in one bucket | |
| Version 1 buckets differ from those of fe53309 | No difference found against that `BucketTable` | |
| A relayed client gains the relay's node identity | Not so: only a client with a node certificate is forwarded without a name | |

## Pass 2, at a81cb43

Read the changes since pass 1, log recovery, sync markers, and the repair of queue files. It found no candidate. Neither pass found a way to lose
an acknowledged message on intact volumes. With the fixes, simulator seeds 20000 to 20499 pass, and 21000 to 21099 with `--growth`.

## Changed tests

| Test | Verdict |
|---|---|
| `BrokerAudit` | Weaker than needed: a process that had led once could index unsynced entries for the rest of its life. The exemption now ends when it follows and has synced all that is committed |
| `ReplicationTest` (two tests), `DiskFaultTest`, `GroupFixture` | As strict, for the new commit rule and the version entry |
| `TimerBodyStoreTest`, `ScheduleStoreTest`, `ScheduleCrashTest`, `RepairFixture`, `GrowthScenarioTest` | As strict: the setup changed, or the asserted behavior changed on purpose |
| `StorageVerifierTest.findsATimerThatPointsAtNoRecord` | Asserts the same finding, with more files forged, since cancelled timers are no longer references |
| `CodecPropertyTest` | Accepts a truncation only for the listed types, and only if encoding restores its bytes |
| `AuthorizationTest` | `RELAY` is authorized at its target, and `EXCHANGE_COMMIT` by its signature |
| `FaultScheduler.restartOutdatedNodes` | Models the documented upgrade step. It also hides that an old node never becomes a voter in a version 2 controller |
