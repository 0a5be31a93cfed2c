# The known faults of 0.1.0, run again

Each fault of 0.1.0 below was reported with a stand-alone program, which is not part of this repository. All were run unchanged against commit 1166b73a,
with the arguments of the report, each on a new local cluster of three nodes with `--thread-count 2`. The restore program manages its own cluster.
Three clusters and their clients shared four cores of a machine that also ran the test suite, so the latencies are no benchmark. No node exited.
A pass on 177cf76f had the same verdicts, as had earlier passes with other arguments on 04a15e45 and 83cf0789.

| Fault in 0.1.0 | Memory, disk | Command | Result |
|---|---|---|---|
| After a failed flush, other workers acknowledged unstored messages | 256MiB, 1GiB | `BatchLoss 20000 10000 concurrent`; also `serialized` | None missing in either |
| Transaction ids repeated after a restore | 512MiB, 1GiB | `restore-reuses-transaction-ids.sh DIRECTORY PORT 200` | 0 of 200 repeat |
| More queues, times many subscriptions, filled the heap | 256MiB, 1GiB | `RaiseQueueCount 500`, then `topic alter events --queues 100000` | Refused, with the needed bytes and the limit |
| | 4GiB, 1GiB | `RaiseQueueCount 3000`, then the same | The same |
| Acknowledged ranges around failing keys filled the heap | 256MiB, 1GiB | `FailingKeysHeap 40 256 2048 1200000 50` | All 40 groups complete |
| A topic's deletion freed no memory | 256MiB, 1GiB | `RecreateTopic 100000 22` | All 22 cycles complete |
| Large subscriptions filled the heap | 256MiB, 1GiB | `ManySubscriptions 4 99000 10` | A topic is refused at the memory limit, before any subscription |
| | 256MiB, 1GiB | `ManySubscriptions 3 40000 12`, added to reach the subscriptions | The third group is refused at the memory limit |
| Dead timers kept the disk full | 256MiB, 512MiB | `FillDiskWithTimers` | Full at 6,388 timers; sends succeed after the cancellation and after the deletion |
| Overdue timers delayed punctual ones | 1GiB, 8GiB | `TimerSpread past 400000 20000` | Probe timers at most 300 ms late; no send fails |
| | 1GiB, 8GiB | `TimerSpread past-ascending 400000 20000` | 346 ms; no send fails |
| Their commit stopped the group | 1GiB, 8GiB | `TimerSpread past-transaction 130000 1`, with `-DtailMs=15000` | 644 ms; no send fails |
| Sparse timers took a block each | 1GiB, 1GiB | `TimerSpread year 1200000 20000` | All are stored; probe timers at most 187 ms late |
| A long round trip collapsed the producer | 512MiB, 1GiB | `SlowAcknowledgements 150 1000 60` | 0 of 60,000 fail; at most 302 ms |
| Bulk clients starved a small one | 4GiB, 2GiB; all nodes on one core, the clients on the other three | `MixedLoad 16 16 800000 40` beside `MixedLoad 0 16 1 70` | No probe send fails; the slowest takes 543 ms. On 177cf76f, where other clusters shared the nodes' core, it took 3,792 ms |
| One open transaction blocked every topic | 256MiB, 2GiB | `HeldMessagesRefuseAllTopics 16 70000` | Another topic accepts sends with 104,858 messages held |
| A hung handler stopped its queue at a rebalance | 512MiB, 1GiB | `HungHandler hung2` | 8 of 8 queues deliver |
| Compressed RocketMQ bodies filled the heap | 256MiB, 1GiB | `RocketMqLoad compressed 16 4000000` | No probe send fails; see the next table |
| RocketMQ batches filled the heap | 256MiB, 1GiB | `RocketMqLoad batch 32 30000` | The same |
| A long SQL filter delayed other clients | 256MiB, 1GiB | `RocketMqLoad filter 100 1000` | Probe sends at most 94 ms |
| A lock handover lost the last offset commit | 256MiB, 1GiB | `RocketMqLockHandover orders 15 10 50` | 0 of 10 lose it |
| A commit of a lower offset was ignored | 256MiB, 1GiB | `RocketMqBackwardCommit orders` | The offset goes from 10 to 3 |
| A check-back had another transaction id than its send | 256MiB, 1GiB | `RocketMqTransactionId orders 200` | 200 of 200 match |

Some bulk sends of `RocketMqLoad` end with a timeout or an error in the client instead of a refusal. There are more with fewer cores; the cause was not established.

| Mode | Commit and cores | Accepted | Refused | Client error or timeout | Slowest probe send |
|---|---|---|---|---|---|
| `compressed` | 177cf76f, 12 shared | 126 | 510 | 4 | 263 ms |
| | 1166b73a, 4 with two other clusters | 111 | 300 | 229 | 409 ms |
| | 1166b73a, 4 | 120 | 299 | 221 | 317 ms |
| `batch` | 177cf76f, 12 shared | 90 | 317 | 4 | 488 ms |
| | 1166b73a, 4 with two other clusters | 68 | 215 | 30 | 1,848 ms |
| | 1166b73a, 4 | 83 | 284 | 9 | 832 ms |

## Rolling upgrade from fe53309

The command was `NODE_CPUS=0 DISK_BUDGET=1GiB GROUP_COUNT=N benchmarks/rolling-upgrade OLD_POMELO --rate=5000`. The rate applies to each of the
two clients, and is below the script's 14,600/s because the machine was shared. Every node ended at format version 2, and the old client worked afterward.
No run was within the latency limits during the upgrade.

| Commit and cores | Broker groups | Failed sends | Violations | Acknowledgement p99 of the old and the new client |
|---|---|---|---|---|
| 177cf76f, 12 shared | 1 | 0 | 0 | 478 ms, 721 ms |
| | 2 | 0 | 0 | 201 ms, 921 ms |
| 1166b73a, 4 | 1 | 0 | 0 | 233 ms, 146 ms |
| | 2 | 0 | 0 | 1,091 ms, 767 ms |

## First use and input files

| Check | Commit | Result |
|---|---|---|
| `bin/pomelo demo` in a new clone, on two cores | c496c006 | All promises hold and no send fails; 81 s with the build, from a filled Maven cache |
| The cluster commands of the README and of `docs/getting-started.md` | c496c006 | All print what the pages describe. In a network namespace with only loopback, each client command also prints a warning from Netty's `MacAddressUtil` |
| `bin/package`, then the archive's demo on two cores, in a path with a space and without `JAVA_HOME` | 1166b73a | All promises hold and no send fails |
| 46 variants of a JSON Lines file for `produce`, read back with `consume` | 177cf76f | 12 give the same messages, 12 have a line refused with its number and the cause, and 22 with changed content are delivered as written |
| 11 variants of a hosts file with zones for `cluster init` | 177cf76f | 10 give the same placement, and the empty file is refused. An error message that named the zone twice is corrected in 6d591c05 |

## Not run

The rolling upgrade was not run at its default rate or with TLS. Faults that were reported without a program were not reproduced here.
The README's Java example was not compiled.
