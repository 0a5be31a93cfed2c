# A check of the last features of 0.4.0

The pause of a subscription and the topic statistics, which this check covered, were never released, and have been removed.

A model that wrote none of them ran the features since 416b3305 on real processes, with four cores of a busy machine. So it says nothing about speed or late timers.

## Findings

| Finding | State |
|---|---|
| A paused group received the retries of a new retry topic | Fixed |
| A split topic's size can be far off | Open |

No run lost or reordered a message, and no search was incomplete without its mark.

## Runs

| Run | What it covered | Result |
|---|---|---|
| `tools/history-check/run DIRECTORY paused`, once | Six paused groups of all three kinds, for 4 minutes: a split whose controller fails during `split-delay`, uploads to S3, `add-group`, a kill of all nodes, and a leader's kill during the resumption | 65,058 sends and 159,273 deliveries, none during the pause. The split took 45 s. Seven retried Remoting sends were stored twice, a known issue. One new violation: no gRPC send succeeded for 40 s at the kill of all nodes, of which their start took 22 s. It was not examined further |
| `ArchivedTopicTest` with `-Darchive.seed=2 -Darchive.steps=SPLIT,ADD_GROUP,FILL,SPLIT,RESTART,RESUME,REMOVE_GROUP,WIPE_LEADER,RESTORE,SPLIT,RESUME` | 240 MiB on up to 32 queues and a `file:` store. After each step, 10 searches and a whole replay. Three paused members, a reset, and a removal that awaits retention | Passed |
| The same with seed 1 and six steps | The test's first version rejected marked results | After a restart, one search found all of its messages, and was marked as incomplete. The test now repeats such a search |
| `PipelinedSendTest` | Eight keys on two connections of one client, through a split, a leader's kill and a move | In one run, 33,001 sends and 1,205 probes. Each was stored once, and in its connection's order |
| `TransactionGrowthTest` | Transactions over topics of 1, 2, 7 and 13,000 queues, while two groups are added in four handovers, and the source's leader is killed | Passed; one run had 1,400 transactions |
| `GrowthLoadTest`, `SplitPullTest`, `StoppedBroadcastTest` and `OrderlyBroadcastTest` with `-Dsplit.delay=4s`, on clients 5.5.1 and 4.x | The suite runs them without a delay, which is not the default | Passed once on each |
| `PositionHistoryTest` with that delay and `-Dhistory.rounds=PAUSE_GROUP,RESET,SPLIT,KILL_CONTROLLER/PAUSE_GROUP,DEAD_LETTER,SPLIT,RESTART_MEMBER` | Those events at once, for seven mixes of Remoting and native members | Passed once |

- **Wrong guess:** The new rule for pauses first expected timers within 5 s of the resumption. They wait behind the backlog, which took up to 20 s.
- **The rule can fail:** With each resumption recorded 30 s later, it reports all six groups.

## Not run

- A switchover, a failover, `standby rejoin` and `replacement-paused-until`. The code of the last two was only read.
- The topics' rates, and their values on the metrics page.
- A search after a compaction that was known to have happened, and a restore during `split-delay`.
- An interrupted split. By the code, its withdrawal gives the members different routes for up to 30 s, as a [change of the members](bugs/remoting-timers-late-after-rebalance.md) does.
