# The slowest requests after a failover

**Problem.** On [24 groups](time-at-scale.md#the-three-failures-with-all-leaders-killed), killing all leaders gave a p99 of 3.5 to 5 s for 20 s. Is the failover of one group slow?

All figures are **single runs** on an idle 32-core AMD EPYC virtual machine with one disk, unless stated. No run on this page had a violation.

## One group

`benchmarks/run CASE --body-size=256B` at 416b3305, without the nodes' AOT cache. Each case has three faults, and no send failed.

| Case | Cores a node | Rate | Sends resume within | Seconds with a p99 above 100 ms, for each fault |
|---|---|---|---|---|
| `kill-leader` | 2 | 29,200/s | 712 ms | 1 to 2 |
| `pause-leader` | 2 | 29,200/s | 1,521 ms | 2 to 3 |
| `kill-leader` | 4 | 300,000/s | 2,904 ms, with the backlog | All: a backlog of 1 to 2 s lasted from the first fault on, for an unknown reason |

So the election is not slow, and two cores do not reproduce the 20 s. A lack of CPU time does: with three nodes and the generator on four cores, 15,000/s had a p99 of 0.4 to 0.7 s,
and of 10 s, with failed sends, while a test suite shared those cores. Release 0.1.0 was not run.

## Where the CPU time goes

In those runs the optimizing compiler used more CPU time than the replica thread. A new leader takes paths that its compiled code omits: `-Xlog:deoptimization=debug` showed 108 and 163 traps in the second of two
promotions, against about 5 in other seconds. A restarted node compiles everything. Smaller compilation units make both cheaper.

The variant is `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=6`, and is kept. Both columns have the AOT cache of `bin/train-nodes`.

| Run | Figure | Default | Less inlining |
|---|---|---|---|
| `NODE_CPUS=2 kill-leader`, 100,000/s, both at once on halves of the machine | The three nodes' optimizing compilers, µs a message | 11.6 | 4.8 |
| | Their replica threads | 10.0 | 10.7 |
| | The nodes in all | 35.6 | 30.2 |
| | After the cold start: the highest p99; seconds until it is below 100 ms | 3.3 s; 23 | 1.3 s; 10 |
| | The worst second's p99 in each fault, ms | 885, 655, 655 | 1,016, 492, 492 |
| | Sends resume within, ms | 685 | 847 |
| `flash-sale`, 256 B, 350,000/s, 4 cores | The replica threads; the nodes in all, µs a message | 5.9; 13.2 | 6.1; 13.1 |
| | The worst window's p99, ms | 222 | 834 |

The compiler's time is the only clear gain; a busy machine showed it too, with 30 µs against 44 and 60. **A shorter failover is not shown.** The cost is 3 to 7% on the replica thread, which may lower the highest rate by as much.
Both runs of the last row missed in their first window, for 164 and 362 log syncs of over 10 ms; whether the variant contributed is not excluded.

Adding `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` gained nothing on the busy machine: 31 µs in the compilers, and 56 instead of 50 on the replica threads.

## The disk

| Load at 416b3305, without the AOT cache | Acknowledged/s | Disk writes, MiB/s | Cause of the missed windows |
|---|---|---|---|
| 1 KiB at 200,000/s | 163,000, with failed sends | 587 | Log syncs of 7 ms on average. The replica thread was 56% loaded |
| 256 B at 500,000/s | 463,000, with failed sends | 554 | Log syncs above 10 ms, and a replica thread at up to 94% in two windows |

Both began with a backlog of 6 to 7 s from their warm-up. Between them, `benchmarks/disk-rate 15` wrote 947 MiB/s, which is too short to show the sustained rate. The highest rate within limits on this disk was not found.
