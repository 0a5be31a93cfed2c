# Admission

## Problem

The leader refused sends only at 64 MiB of its own unapplied log. With one core a node and twice the saturation rate of `flash-sale`
(256 B) for 25 s, version 0.1 delivered timers 27 s late, with 231,145 violations. Streams gave each queue the same 64 KiB per round, so
the whole backlog collected in the busiest queues. Beside 16 bulk producers, a light client's sends took 10 s and 4,000 failed.

## Options

These were reasoned about, not built.

| Question | Option | Result |
|---|---|---|
| Control | Refuse while a delay is above a threshold | Rejected: everything that waits enters when the gate opens, and a refusal wastes the transfer |
| | A window of throughput times a target delay | Chosen. It needs no capacity setting, and applies to both commit and delivery |
| Signal | Consumer lag | Rejected: it includes slow consumers and replays |
| | The growth of a stream's lag while it has credit | Chosen |
| Followers | Follow the slowest | Rejected: one slow disk would set the group's rate |
| | Follow a majority, and let the other shed its streams | Chosen. In the simulator, its consumers see up to 0.5 s at p99 while they move |
| Base latency | The minimum of recent samples | Rejected: a standing queue raises it without bound |
| | Drain the window periodically | Chosen |

## Queueing in the log

Saturation in thousands of messages a second, alternating on 8-core virtual machines that also ran the generator.

| Setting | No windows | 15 ms | 30 ms | Version 0.1 |
|---|---|---|---|---|
| `flash-sale`, disks limited to 120 MiB/s | 59, 59 | 52, 40 | 59, 56 | |
| `flash-sale` 256 B, one core a node | 147, 150 | 128, 123 | 160 | 148 |
| `plain` 128 B, one core a node | 547, 444 | 537, 489 | 476, 432 | 465, 537 |

I had lowered the target to 15 ms for the light client, and expected no cost. 25 ms is kept: it gives 56 to 58 in the first row.
The two windows and the oldest-first order were not measured separately.

## Mistakes

- Any producer that was behind the busiest one could pass full windows. Heavy producers that had paused for a refusal took that reserve
  with 256 KiB batches, and the light client waited up to 160 ms. The queue now orders by finish time, and only small batches pass.
- The first simulated nodes had a 1 MiB log cache. Lagging streams then read from the saturated disk, and goodput fell to a third.
  A real node's cache holds far more than the 150 ms of the backlog window.
- On an 8-core machine the generator's consumers were the bottleneck. The broker rightly reported no delay, and the runs showed nothing.

## What remains

- A stream behind a full connection counts only if most streams of its replica are: see [late-timers.md](late-timers.md).
- Ordering by age holds within the cached and within the cold cursors of a stream, not between them.
- Postponing compaction and pacing deletions are tested, but their effect on sync latency was not measured.

## The light client's latency

Release 0.2.0 left the light client with a p99 of 112 to 1,098 ms on four-core nodes, and about 290 ms with halved disks.

**Disk space.** At 300,000 messages/s, 20 s of timers retain more log than a budget of 6 GiB. In one run, the leader compacted for 7 s, throughput fell
to about 100,000/s, and the light client's p99 was 442 to 1,311 ms a second while timers were on time. That fits `DISK_FULL` for all clients
alike, and probably explains the earlier runs' loss of throughput too. A shortage that is being resolved now closes admission like a window. Only a unit
test shows this fix, since no later run reached that limit.

**The reserve.** Shares grow only while the windows admit, so a stall of the heavy producers stopped the light one after 128 KiB, or 0.3 s.
What a producer without a queue takes from the reserve no longer counts against its share.

**Queueing.** Each row adds one change to the previous one, in `OverloadScenarioTest`: the light client's p99 in ms, and the goodput in messages/s.

| Change | Slow CPUs | The same, one follower down | Slow disks |
|---|---|---|---|
| The two above | 186; 2,020 | 234; 1,412 | 218; 2,298 |
| A partial batch waits at most 10 ms for earlier responses | 131; 2,010 | 139; 1,406 | 163; 2,621 |
| A window of 30 ms or 1.5 base latencies, at least 256 KiB | 106; 1,959 | 111; 1,392 | 110; 2,183 |
| Zeros in chunks of 256 KiB on a slow disk; the wait above becomes 8 ms | 106; 1,936 | 104; 1,378 | 82; 3,499 |
| Half of a batch must fit into the window | 78; 1,883 | 95; 1,355 | 70; 3,097 |
| The window follows the higher of a long and a short mean | 78; 1,887 | 95; 1,372 | 66; 3,348 |

The smaller window costs these very slow CPUs 7% of their goodput. The disks gain half, because the log overtakes the zeros.
I expected the 1 MiB of delivery in each poll to matter, but a quarter of it changed nothing once the window was small. Client batches of 128 KiB
gave 88, 74 and 73 ms; they were not adopted, because they also halve what a producer can have in flight over a long link.

### Runs

Six runs of `flash-sale-overload` with `PEAK_RATE=140000` and `DISK_BUDGET=16GiB`, with four cores a node on a 32-core machine. Its shared disk alternated
between about 125,000 and over 250,000 messages/s in periods of 15 to 20 s. The one saturation run fell into a slow period, at 106,148/s, so the
offered 212,000/s were an overload in only about half of each run. Runs 2, 4 and 6 had the [node's AOT cache](startup.md#method-profiles).

| Run | Goodput | Acknowledged to handler p99, ms | Latest timer, ms | Light p99, ms | Seconds after the overload above a limit |
|---|---|---|---|---|---|
| 1 | 185,458 | 263 | 510 | Not captured; 7 seconds were above 100 | 1 to 3 |
| 2 | 184,543 | 224 | 547 | 76 | 1, 2 |
| 3 | 185,885 | 266 | 535 | 85 | 3, 14 (28 ms) |
| 4 | 185,837 | 207 | 459 | 69 | 1, 8 (24 ms) |
| 5 | 178,921 | 159 | 441 | 82 | 1 to 13; the slow period's rate was below 140,000/s |
| 6 | 179,700 | 194 | 346 | 85 | 1 |

No promise was violated, and no light send failed. One run at 600,000/s on another machine, whose disk was also slow and stalled once for 0.5 s,
had a goodput of 197,000/s and a light p99 of **252 ms**.
