# The known faults of 0.1.0, run again

Each fault of 0.1.0 below was reported with a stand-alone program, which is not part of this repository. All were run against commit 83cf0789,
each on a new local cluster of three nodes with `--thread-count 2`, and with other arguments than in the report where the program has any.
Up to nine clusters shared a 32-core machine with other work (load average about 40), so the latencies are no benchmark. No node exited.
The restore program manages its own cluster. An earlier pass on 04a15e45 had the same verdicts.

| Fault in 0.1.0 | Memory, disk | Command | Result |
|---|---|---|---|
| After a failed flush, other workers acknowledged unstored messages | 256MiB, 1GiB | `BatchLoss 30000 7000 concurrent`; `BatchLoss 12000 9000 serialized` | None missing in either |
| Transaction ids repeated after a restore | 512MiB, 1GiB | `restore-reuses-transaction-ids.sh DIRECTORY PORT 300` | 0 of 300 repeat |
| More queues, times many subscriptions, filled the heap | 256MiB, 1GiB | `RaiseQueueCount 700`, then `topic alter events --queues 80000` | Refused, with the needed bytes and the limit |
| | 4GiB, 1GiB | `RaiseQueueCount 2500`, then `--queues 90000` | The same |
| Acknowledged ranges around failing keys filled the heap | 256MiB, 1GiB | `FailingKeysHeap 45 128 1024 900000 40` | All 45 groups complete |
| A topic's deletion freed no memory | 256MiB, 1GiB | `RecreateTopic 80000 30` | All 30 cycles complete |
| Large subscriptions filled the heap | 256MiB, 1GiB | `ManySubscriptions 3 40000 12` | The third group is refused at the memory limit |
| Dead timers kept the disk full | 256MiB, 768MiB | `FillDiskWithTimers` | Full at 9,938 timers; sends succeed after the cancellation and after the deletion |
| Overdue timers delayed punctual ones | 1GiB, 8GiB | `TimerSpread past 500000 25000` | Probe timers at most 207 ms late; no send fails |
| | 1GiB, 8GiB | `TimerSpread past-ascending 500000 25000` | 77 ms; no send fails |
| Their commit stopped the group | 1GiB, 8GiB | `TimerSpread past-transaction 160000 1`, with `-DtailMs=15000` | 234 ms; no send fails |
| Sparse timers took a block each | 1GiB, 1GiB | `TimerSpread year 1500000 25000` | All are stored; probe timers at most 168 ms late |
| A long round trip collapsed the producer | 512MiB, 1GiB | `SlowAcknowledgements 200 1500 45` | 0 of 67,500 fail; at most 456 ms |
| Bulk clients starved a small one | 4GiB, 2GiB; all nodes on one core | `MixedLoad 12 32 700000 35` beside `MixedLoad 0 16 1 55` | No probe send fails; the slowest takes 1,337 ms |
| One open transaction blocked every topic | 256MiB, 2GiB | `HeldMessagesRefuseAllTopics 24 50000` | Another topic accepts sends with 104,858 messages held |
| A hung handler stopped its queue at a rebalance | 512MiB, 1GiB | `HungHandler hung5` | 8 of 8 queues deliver |
| Compressed RocketMQ bodies filled the heap | 256MiB, 1GiB | `RocketMqLoad compressed 20 3500000` | 141 are accepted, and 659 refused for buffer space or quota; probe sends at most 105 ms. In the earlier pass, 116 of 800 ended with a client error or timeout instead |
| RocketMQ batches filled the heap | 256MiB, 1GiB | `RocketMqLoad batch 40 25000` | 105 are accepted, and 406 refused for buffer space; probe sends at most 331 ms |
| A long SQL filter delayed other clients | 256MiB, 1GiB | `RocketMqLoad filter 120 1200` | Probe sends at most 75 ms |
| A lock handover lost the last offset commit | 256MiB, 1GiB | `RocketMqLockHandover orders 25 15 30` | 0 of 15 lose it |
| A commit of a lower offset was ignored | 256MiB, 1GiB | `RocketMqBackwardCommit orders` | The offset goes from 10 to 3 |
| A check-back had another transaction id than its send | 256MiB, 1GiB | `RocketMqTransactionId orders 300` | 300 of 300 match |
