# Measurements of 0.4.0

All ran on otherwise idle virtual machines with 32 AMD EPYC cores and one disk. Only `flash-sale` has repetitions. The first two sections follow the speed work; the others precede it, at 1a785d54.

## Before the release

All had the cache of `bin/train-nodes`, and none had a violation. These are all runs; none was repeated.

### Five minutes

`DISK_BUDGET=12GiB benchmarks/run flash-sale --duration=300s --drain-timeout=20s --rate=R` at 7db3fcbc, in this order on one machine, with 30, 40 and 40 s of warm-up. **All three miss their limits.**

| Figure | 29,200/s | 130,000/s | 300,000/s, `--body-size=256B` |
|---|---|---|---|
| Acknowledged a second | 29,206 | 131,163 | 292,924 |
| Windows within limits, of 30 | 29 | 4 | 0 |
| The summary's cause of the others | Generator late | Device latency | Steal |
| Acknowledgement p50, p99, p99.9, ms | 2.5, 7.7, 249 | 486, 4,358, 5,136 | 6,488, 10,043, 10,109 |
| Worst window's p99, ms | 274; the next is 10.1 | 5,325; the four good ones have 9.6 to 11.0 | 10,166 |
| Delivery p99, ms | 8.1 | 4,342 | 10,052 |
| Failed sends | 0 | 0 | 1,608,079 |
| Node CPU, µs a message | 105 | 24.8 | 12.5 |
| Disk writes, MiB/s | 144 | 482 | 347 |
| Bytes written for each record byte | 1.47 | 1.15 | 1.26 |
| Mean log sync, ms | 0.37 | 1.51 | 3.21 |
| Stolen time | 0.0% | 0.0% | **20.1%** |

`benchmarks/disk-rate` gave 1,094 MiB/s over 20 s before the second run, and 576 in its slower half, from which I chose the rate. That was too high: over 60 s after the run it gave 706 MiB/s, and 358 in its slowest 10 s.
The run needs 68% of that mean, but 135% of that minimum. 358 MiB/s would carry about 97,000/s; that rate was not tried, so **the highest rate within limits for five minutes is unknown**.
The third run shows no capacity, because the host withheld a fifth of the CPU time. Its writes were also near the disk's minimum. The pause in the first run was not examined.

### Against earlier releases

`DISK_BUDGET=12GiB benchmarks/run flash-sale --rate=29200 --warm-up=24s --duration=20s --drain-timeout=1s`, alternating from left to right, each with its own generator. eb21892 used the scripts of fe53309 without `--html`.
No send failed. The stolen time fell from round to round: 2.8, 0.9 and 0.1% in the last column's runs.

| Figure | eb21892 | fe53309 | 7db3fcbc |
|---|---|---|---|
| Acknowledgement p50, ms | 8.2, 8.0, 7.5 | 5.0, 5.3, 1.9 | 3.6, 3.0, 2.7 |
| Acknowledgement p99, ms | 22.2, 22.8, 20.3 | 14.7, 14.9, 7.2 | 11.9, 8.7, 8.0 |
| Delivery p99, ms | 24.9, 26.1, 23.7 | 16.1, 16.5, 8.2 | 12.8, 9.8, 8.9 |
| Within limits | No, no, no | Yes, yes, yes | Yes, yes, yes |

The stolen time confounds these: in the quietest round **fe53309 was faster**, so no gain over it is shown. eb21892 had a p50 of 1.6 ms in [its own runs](baseline.md), so its figures here probably include that noise too.

### Other cases

One run each at a4d85203, on another machine, with no failed send.

| `benchmarks/run` | Stolen time | Result |
|---|---|---|
| `timer-burst --preload-time=90s --drain-timeout=1s`, with 40 GiB | 0.0% | Within its limits. 3 million of 60 million timers at most 2.1 s late; the worst window's p99 is 27.6 ms; 2,901 MiB resident and 19,127 MiB of disk |
| `check-back-storm --drain-timeout=2s` | 2.1% | 3,638 open transactions resolved in 175 ms. **Plain sends miss the limits in 3 of 6 windows**, with a p99 of 253 ms in that of the kill. The cause is unknown; the [earlier run](#one-group) had a p99 of 17 ms |
| `kill-leader --drain-timeout=1s` | 2.2% | Over three kills at 29,200/s, sends resumed within 520 ms and deliveries within 523 ms |
| `one-sender --warm-up=8s --duration=10s` | 0.1% | **p50 1.32 ms**, p99 4.7 ms; a log sync takes 0.55 ms |

`saturation`, `crash-restart` and the overload cases were not run.

## After the speed work

`DISK_BUDGET=12GiB benchmarks/run flash-sale --rate=R --warm-up=24s --duration=20s --drain-timeout=1s`, alternating, with at most 0.4% stolen time. No run had a violation.

| Rate | Figure | 0.3.0 (55118199) | 9364e5f7 |
|---|---|---|---|
| 29,200/s | Acknowledgement p50, ms | 8.2, 8.3, 8.4 | 2.5, 2.6, 2.7 |
| | Acknowledgement p99, ms | 18.3, 15.4, 15.6 | 6.5, 7.1, 6.8 |
| | Delivery p99, ms | 27.6, 27.1, 27.5 | 8.1, 8.6, 8.3 |
| | Node CPU, µs a message | 45, 47, 41 | **110, 109, 110** |
| | Disk writes, MiB/s | 209, 208, 211 | **228, 228, 227** |
| | Within limits | No, yes, yes | Yes, yes, yes |
| 200,000/s | Acknowledged, thousands a second | 108, 180, 157 | 161, 159, 132 |
| | Acknowledgement p50, s | 9.0, 7.2, 7.6 | 0.6, 1.2, 4.1 |
| | Failed sends, thousands | 1,638, 559, 889 | 694, 900, 1,076 |
| | Disk writes, MiB/s | 413, 802, 694 | 577, 569, 466 |

Both versions are overloaded at 200,000/s, with log syncs of 4 to 13 ms, and the ranges overlap: **no gain in throughput is shown on this disk**. Its sustained rate was not measured in these runs.
0.3.0 writes 3.9 to 4.6 KiB for each message, and this version 3.6 to 3.7. At 29,200/s the writes rose. Unpaced commits have more padding, and runs this short fill new segments with zeros; the two were not separated.

## One group

`benchmarks/run flash-sale --rate=29200 --warm-up=24s --duration=20s`, alternating with 0.3.0 (55118199). No run had a failed send or a violation.

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Acknowledgement p50, ms | 8.2, 8.3, 8.3 | 8.2, 8.3, 8.2 |
| Acknowledgement p99, ms | 18.2, 15.5, 16.0 | 16.9, 16.5, 16.6 |
| Node CPU, µs a message | 51.1, 45.0, 52.0 | 50.6, 45.0, 50.3 |
| Disk writes, MiB/s | 215, 209, 209 | 218, 222, 214 |
| Within limits | **No**, yes, yes | Yes, yes, yes |

| Case | Result, with no failed send and no violation |
|---|---|
| `check-back-storm` | p99 17.0 ms; 3,747 open transactions resolved 149 ms after the return |
| `timer-burst` | 3 million of 60 million timers handled at most 2.6 s late. **The worst window's p99 is 277 ms**, against a limit of 40 ms. The host withheld CPU time in this run |

## Moves

`NODE_CPUS=2 MEMORY_BUDGET=1GiB DISK_BUDGET=4GiB benchmarks/growth rebalance` has Zipf traffic of 80,000/s on four groups. The busiest group went from 1.45 to 1.07 times the mean in 1.8 s.
No send failed, there was no violation, and the longest send took 188 ms. One window's p99 of 41 ms is outside the limits.

`NODE_CPUS=2 HISTORY_MIB=1024 DISK_BUDGET=7GiB benchmarks/growth add-group` adds a third group to two, each with 30,000 queues, 2.4 million timers and 1 GiB of history.
**It misses its limits, and breaks the promise on timers.** The last two runs were at 89043531, whose product code is the same.

| Rate | Rebalance | Longest send | Longest delivery | Failed sends | Violations |
|---|---|---|---|---|---|
| 58,400/s | 52 s | 11.5 s | 12.1 s | 158,491 | 13,727, of unrecorded kinds |
| 58,400/s | 68 s | 12.6 s | 12.6 s | 406,760 | 22,226 late timers |
| 14,600/s | 17 s | 1.8 s | 7.3 s | 0 | 435 late timers |

[move-cost.md](move-cost.md) has the causes, and the figures after their fixes. At the time, there seemed to be two:

- Each run with recorded windows has an acknowledgement p99 of 0.5 to 1.1 s soon after the rebalance begins. At 14,600/s, deliveries stop for far longer than sends. Suspects are the handover of 10,000 queues for four
  consumer groups, and the target's stall after its activation, which a smaller run had logged as a stalled disk.
- At 58,400/s, the p99 rises to 8 to 11 s in the last four windows and stays there. The nodes had two cores each and shared one disk, and in the first run one used 6.6 of its 7 GiB, so this may be the budget.
  The failed sends have no error text, and are all in the last window, so the generator probably omitted them.

## The last product code: e465c78f

Single runs on one idle machine, without stolen time. None had a failed send or a violation.

| Command | Result |
|---|---|
| `benchmarks/rolling-upgrade` from 55118199, with a rollback | 14,461/s from the clients of each release; p99 266 and 271 ms |
| `benchmarks/run check-back-storm`, 55118199 | p50 9.2 ms, p99 16.8 ms, worst window 17.6 ms; 25 µs of node CPU time a message |
| The same, e465c78f | p50 3.1 ms, **p99 434 ms**, worst window 705 ms; 72 µs. Resolved in 138 ms |
| `DISK_BUDGET=12GiB benchmarks/run flash-sale --rate=80000 --duration=300s` | p50 3.4 ms, p99 32 ms. **11 of 30 windows miss** the p99; the four that were printed are attributed to device latency |

The storm is **a regression against 0.3.0**, and the second run to show it. In the slow windows the generator was behind its schedule, and the leader's replica thread was 82 to 85% busy, with six times the commits.
That pacing starts too late for transactions is a guess; nothing was profiled.
