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

- With limited disks, a light client's p99 is 240 to 300 ms. The base latency there is up to 100 ms, probably because log writes queue
  behind background writes of 1 MiB.
- A stream behind a full connection counts only if most streams of its replica are: see [late-timers.md](late-timers.md).
- Ordering by age holds within the cached and within the cold cursors of a stream, not between them.
- Postponing compaction and pacing deletions are tested, but their effect on sync latency was not measured.
