# Runs under overload, crashes and gray failures

[admission.md](admission.md#runs) and [startup.md](startup.md#method-profiles) have the repeated runs on a 32-core machine.

## Single runs with four cores a node

| Command after `benchmarks/run` | Result |
|---|---|
| `slow-leader-disk --rate=120000`, with a shorter warm-up and gap | No failed send. The longest send took 420 ms, and the longest delivery 590 ms |
| `unreachable-leader --rate=120000`, likewise, one round | No failed send. Sends and deliveries resumed in 1.5 s |
| `halved-disks` at 60,000/s for 12 s, before the shorter zero chunks | The light client's p99 was 69 ms. The p99 of 28 ms from before the fault returned after 6 s |
| `slow-consumers`, with a handler of 30 ms | No failed send; p99 15.6 ms to acknowledge and 25 ms to deliver. The checker failed the run for the slow group's own late timers, so the case now has 27 ms |

## Three runs each on 8-core virtual machines

Each machine ran three nodes and the generator, on d648d8c3 with a memory budget of 2 GiB (4 GiB for the burst). **The hosts were oversubscribed**: steal time was up to 53%, and
one machine needed five times the CPU time of another for a message. Without a fault, `flash-sale` was within limits in two of three runs at 29,200/s, and in none at
50,000/s. So 50,000/s was above the peak, and these runs show that the promises hold rather than what the latency is.

| Case | Steal, % | Result |
|---|---|---|
| `crash-at-peak`, 29,200/s | 19, 2, 1 | Timers at most 2.5, 2.4 and 2.0 s late. Sends resumed after 4.2, 3.2 and 2.6 s. The p99 from 10 to 20 s after the crash was 4,149, 36 and 21 ms, and in the next window 1,276, 17 and 17 ms |
| `crash-with-slow-disks`, 29,200/s | 18, 7, 6 | Timers 3.3, 2.4 and 3.0 s. The backlog lasted into the second window. Sends resumed after 5.4, 4.2 and 4.2 s |
| `crash-at-peak`, 50,000/s | 12, 4, 25 | Timers 2.6, 2.4 and 4.5 s. The last run had 45,915 failed sends |
| `crash-with-slow-disks`, 50,000/s | 11, 1, 22 | Timers 3.6, 4.3 and 4.9 s. The last run had 52,280 failed sends |
| `crash-before-burst --timers=15000000 --preload-time=60s --rate=15000` | 14, 9, 7 | Timers 2.8, 3.4 and 1.8 s; the burst 1.1, 0.8 and 0.2 s. Only the last run was within doubled limits from the second window on |
| `slow-leader-disk`, 50,000/s | 21, 24, 12 | The longest send took 0.7, 2.7 and 0.7 s. The second run had 123,365 failed sends |
| `unreachable-leader`, 50,000/s | 15, 9, 9 | Sends resumed after 2.3, 1.9 and 2.2 s, and none failed |
| `kill-leader`, 50,000/s | 13, 4, 12 | 1.2, 2.2 and 0.9 s; none failed. The 2.2 s are unexplained |
| `pause-leader`; `isolate-leader`, 50,000/s | 3 to 17 | 1.7, 1.7 and 1.5 s; 1.6, 1.8 and 1.6 s; none failed |
| `flash-sale-overload --body-size=256B`, one core a node | 47, 5, 37 | Goodput 125, 180 and 141%. Acknowledged to handler p99 258, 499 and 185 ms. Timers at most 0.8 s. The light client had no failure, but a p99 of 922, 125 and 5,833 ms; the high ones come from the first window |
| `halved-disks`, from 200 MiB/s at 50,000/s | 42, 7 | Light p99 108 and 111 ms. Timers at most 0.5 s. The slowest machine missed the start time |
| The same from 120 MiB/s at 60,000/s, one core a node | 50, 45 | Light p99 132 ms in one run. In the other, goodput was 10,545/s and **9,979 light sends failed**: an equal share of 51 producers was then about half of its rate. The slowest machine missed the start time |
| `load-sweep` | 0 to 44 | See the plots in [docs/overload.md](../docs/operators/limits.md#overload) |
| `compaction` | 2 to 53 | Mean log sync without and with compaction: 3.1 and 4.8, 3.8 and 2.6, 3.6 and 6.0 ms. Four of the six runs could not carry the rate, so this is inconclusive |
| `slow-consumers` | 34, 3, 53 | No machine carried the rate. Two runs failed for late timers, all in the slow group itself |
| `ramp --rate=7000` | 4, 6, 42 | p99 32, 622 and 4,350 ms; none was within its limits |
| [PullOverload](rocketmq-overload.md) for 60 s, one core a node | Not recorded | Timers at most 3.6, **6.6** and 4.8 s late. The last two were within the first 15 s of a cold cluster; later ones were at most 3.7 s late |

The benchmark's checker reported no other violation.

## The failed sends, in the simulator

Neither failure above recurred in the cluster of `OverloadScenarioTest`, with three seeds each.

| Fault | Load | Result |
|---|---|---|
| The leader's disk at 100 operations a second, and later at 5 MiB/s, for 10 s each | 60% of the processors' capacity | No failed send; the longest took 258 ms |
| The same | 80%, which exceeds the 75% that two nodes can deliver | About 8% of the heavy clients' sends failed, and none of the light client's |
| All disks halved, for 8 s | 2,000 and 4,000 messages/s | No failed send of the light client; its p99 was 68 to 124 ms |
