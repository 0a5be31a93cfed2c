# The latency and cost of a commit

## Problem

[Pacing](pacing.md) with a fixed interval of 4 ms had raised the acknowledgement p50 from 4.5 to 11.5 ms at 130,000 and 250,000 messages/s,
and the p99 to its limit of 20 ms. CPU time was still far above its targets, and a message of 256 B put 2.1 KB on the disks.

## Method

All runs used three 4-core nodes on one 32-core virtual machine, whose ext4 has no journal. A temporary patch timed each stage, and switched
between the variants every 3 s within one run. **Each row therefore rests on 4 to 8 measured seconds.** The p99 columns give the range over those
seconds. CPU is the three nodes' time in µs a message, without the JIT compiler. Rows of different rates are from different commits.

## Where the time goes

Means in ms, at 250,000/s of 256 B with the 4 ms interval. This one run had its data on a loop device, whose syncs are slower.

| Stage | Time |
|---|---|
| Writing and syncing the entry | 0.9 |
| Writing and syncing the marker | 0.7 |
| Hand-offs to and from the log writer | 0.2 |
| Peer messages, and the wait for a follower's replica thread | 0 to 0.4 |
| From sealing to the commit, in all | 1.8 to 2.2 |
| The acknowledgement's median | 10.2 |

Most of the latency was waiting. A producer has one partial batch in flight, so a send waits half a cycle for its batch, and the batch takes a
whole one. If the commit, the apply and the round trip to the producer together exceed the interval, the cycle becomes two intervals.

## The interval

| Load | Interval, ms | Sealed to applied, ms | p50, ms | p99, ms | CPU |
|---|---|---|---|---|---|
| 29,200/s | 4 | 1.5 | 7.4 | 10 to 11 | 39.7 |
| | 6, timed batches | 1.7 | 9.7 | 14 to 18 | 32.9 |
| | 8, timed batches | 2.0 | 11.3 | 16 to 18 | 31.7 |
| 130,000/s, timed batches | 2 | 1.7 | 6.0 | 9 to 12 | 19.2 |
| | 4 | 2.4 | 8.1 | 14 to 17 | 15.7 |
| | 6 | 3.1 | 10.8 | 17 to 20 | 14.9 |
| | 8 | 3.4 | 12.0 | 24 to 26 | 14.1 |
| 250,000/s of 256 B | 4 | | 10.2 | 17 to 24 | 11.6 |
| | 2 | 2.7 | 7.0 | 11 to 14 | 12.2 |
| | 1 | 2.8 | 6.1 | 12 to 17 | 14.3 |

No fixed interval suits all loads. The first fix derived it from the message rate, which ignores the size of the messages and the speed of
the disks. In these rows, the p99 is about two intervals plus a term that grows with the latency of an entry. `PacingInterval` measures that
latency, and gives the interval what a budget of 15 ms leaves, between 1.5 and 6 ms. That alone aims at 15 ms even where waiting
saves nothing: at 500,000/s, 1.4 ms cost 3% more CPU time than 2 ms. So the interval also ends when 512 messages are expected.

This spends latency on CPU time by design: at 29,200/s the median is higher than with 4 ms, and over four times that of release 0.1.

| Load | Policy | Commits/s | p50, ms | p99, ms | CPU |
|---|---|---|---|---|---|
| 29,200/s | The budget | 194 | 8.7 | 13 to 18 | 43.0 |
| 130,000/s | The budget | 236 | 8.4 | 14 to 19 | 16.3 |
| 500,000/s of 256 B, 1 to 2% steal time | The budget; two of its seconds had a backlog | 457 | 8.7 | 15 to 852 | 7.5 |
| | The budget and 512 messages (kept) | 591 | 6.5 | 12 to 39 | 8.0 |
| | 1 ms | 824 | 6.1 | 10 to 82 | 8.6 |

The first row costs more than the earlier run with 4 ms, despite fewer commits. The log writer also needed a quarter more time for each commit,
which suggests a slower host, but no run compared the two builds.

## Changes that were kept

| Change | Case | Before | After |
|---|---|---|---|
| The log writer syncs the marker too | CPU of the two writers at 250,000/s, with 689 and 590 commits/s | 1.63 | 1.23 |
| | CPU with 32 closed-loop senders, at 4% steal time | 202 | 173 |
| A paced entry does not wait for the leader's own write | p50 at 400,000/s | 7.8 ms | 7.0 ms |
| | p50 at 500,000/s; "before" had larger apply slices | 10.2 ms | 8.7 ms |
| An interval of 1.4 instead of 2 ms, with apply slices of 256 KiB, which were not kept | p50 at 500,000/s | 8.7 ms | 6.4 ms |

The 500,000/s run began with a backlog in the generator, so only its medians are usable.

Two more changes came from profiles, and were not timed by themselves. Page faults in new tail cache chunks were 18 to 23% of a replica
thread while the cache grew, so `SpareChunks` allocates them on another thread. Growing a buffer for each large peer frame was 8% of a
follower's, so `PeerFrameDecoder` keeps one. Neither appears in later profiles.

In three alternating rounds of `benchmarks/run one-sender --clients=32 --callers=32 --warm-up=7s --duration=4s`, release 0.1 reached 17,475, 10,679
and 12,907 sends/s. With all of these changes and those to the clients, it was 20,604, 21,024 and 21,709, at under 0.5% steal time. The steal time of
0.1's runs was not recorded; its earlier runs without any reached up to 18,426.

## Zero fill and other ways to write

[`experiments/log-write-modes/measure.py`](../experiments/log-write-modes/measure.py) has three writers sync an entry and a marker. These are single
runs of 1.5 s, with an earlier form of that script. Each cell is p50 / p99 in ms. The journaling ext4 was on a loop device, so only
figures in one column can be compared.

| Segments | 128 KiB every 4 ms | 352 KiB every 2 ms | With a journal: 128 KiB | 352 KiB |
|---|---|---|---|---|
| Written before, as after recycling | 0.60 / 0.94 | 0.68 / 1.10 | 1.31 / 3.8 | 1.41 / 3.5 |
| The same with `O_DSYNC` | 0.69 / 0.98 | 0.74 / 1.66 | | |
| The same without the marker | 0.35 / 0.51 | 0.39 / 0.82 | | |
| Zeros are written ahead | 0.67 / 2.15 | 0.74 / 2.45 | 1.24 / 3.6 | 1.46 / 3.8 |
| `fallocate` | 0.65 / 0.96 | 1.12 / 2.52 | 2.12 / 4.0 | 2.83 / 10.8 |
| The file grows | 0.65 / 1.01 | 1.04 / 2.42 | 1.90 / 4.0 | 2.38 / 5.9 |

Zeros give the lower latency while the disk has throughput to spare. At 500,000/s it has not: the nodes wrote 1.1 GB/s for 22 s, the disk
slowed down, and acknowledgements took a second. With `fallocate` they wrote 587 MiB/s, and no sync after the warm-up took more than 26 ms. At
130,000/s of 1 KiB, the writes fell from about 870 to 444 MiB/s.

So segments are only allocated while a sync covers 256 KiB or more on average. **On a journaling file system with a fast disk, that can double the
commit latency at such rates until segments are recycled.** Omitting zeros only after the disk has become slow was not built, because the
latency is then already above its limit.

Padding averages 2 KiB an entry, which is 1% of a paced entry, and a record's header is 48 bytes. Neither format was changed. At 500,000/s, a
message of 256 B now puts 1.2 KB on the three disks, with its index entries and timer copies.

## What was not kept

| Idea | Result |
|---|---|
| [Timed batches](../experiments/timed-batches): the leader tells a producer when to transmit, so that a long interval adds less latency | No effect at 4 ms, where the round trip fills the interval. At 8 ms the clients' CPU time fell by only an eighth, probably because each batch needs a timer |
| `O_DSYNC` | No faster, and no cheaper. The device has no forced unit access, so the kernel issues the same requests |
| io_uring with a linked write and sync | Not built. Like `O_DSYNC`, it saves system calls, but the log writer's time goes to context switches and to notifying the device |
| Peer I/O on another thread | Not built. At 400,000/s, an entry is committed 0.2 ms after it is durable on the leader, so that is all there is to gain, for four more hand-offs |
| Apply slices of 32 KiB, for the same purpose | The same latency, and 22% more CPU time |
| Apply slices of 512 instead of 128 KiB | CPU fell from 16.3 to 15.4 at 130,000/s. But with 256 KiB or more, a light client waits too long in `OverloadScenarioTest` |
| Building an entry in the tail cache | Not built. Sealing, with its copy and checksum, is 1% of the leader's replica thread |
| The marker of one entry in the sync of the next | Not built. For equal latency it needs twice as many commits, and so as many syncs |

A commit still takes six syncs. [sync-marker.md](sync-marker.md) shows why fewer would weaken durability.
