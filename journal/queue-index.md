# Queue indexes

## Problem

30,000 queues share one log, and each has its own index files. After any crash, every visible message must have exactly
one entry, and no entry may point past the durable log. Syncing 30,000 files takes 11 to 44 s, but a checkpoint is needed
every few seconds to keep replay short. The formats are in [docs/formats/queue-files.md](../docs/formats/queue-files.md).

## Decisions

**The checkpoint alone says what exists.** It lists each file's valid block count and each queue's end offset. Recovery
neither opens nor truncates queue files, and whatever was written after the checkpoint is overwritten by replay.

**Tails are journaled, not rewritten.** With a budget of 512 MiB, tails hold about 384 MiB. Rewriting them every 2 s would
be 200 MB/s, as much as the log itself at 200,000 messages/s of 1 KiB. The journal costs 32 bytes per message, 6.4 MB/s at
that rate. This is arithmetic. The rewriting variant is in [experiments/rewritten-tails](../experiments/rewritten-tails/README.md).
[trade-off-runs.md](trade-off-runs.md) has the commands and conditions of these short runs; the host slowed round 2 of `flash-sale`.

| `flash-sale` at 100,000/s | Acknowledgement p50, ms | p99, ms | Delivery p99, ms | Cores, all nodes |
|---|---|---|---|---|
| Journaled tails | 3.7, 8.3, 3.9 | 14.2, 21.3, 15.8 | 16.3, 24.2, 17.5 | 4.7, 4.1, 4.5 |
| Rewritten tails | 3.9, 9.3, 4.4 | 15.0, 25.8, 18.1 | 16.9, 28.5, 19.1 | 4.6, 4.2, 4.6 |

Rewriting was slightly slower in every round. These runs understate its cost: their 2.2 million messages make at most 70 MB of tails,
and the cost grows with the tails.

**Blocks are 4 KiB and may be partly filled.** These layouts were compared on paper:

| Layout | Why not |
|---|---|
| Full 4 KiB blocks only | Every queue keeps half a block in memory on average: 59 MiB for 30,000 queues, more than a small node's budget |
| Full 512-byte blocks only | The same problem at 300,000 queues, and a write shares a 4 KiB page with durable entries |
| A checksum per entry, no blocks | Bounded memory, but a torn write can damage durable entries |

Padding costs disk space when memory is short (75 bytes per entry below, journal included, against 32), and a cold read
needs a search instead of a division.

**There is no descriptor cache.** Every write is followed by a sync of several hundred microseconds, and with 30,000 queues
the next write is to a different file, so a small cache would rarely hit. A file is opened for one task.

**A file is sealed once its first entry expires.** Rolling by size alone would let 30,000 slow queues grow to the maximum
file size before anything could be deleted. Sealing limits a file to one retention period.

## Measurements

`QueueIndexMeasurement DIRECTORY QUEUES BUDGET_MIB RATE SECONDS` (storage test sources) drives the index alone, with topics
of 100 queues, Zipf 1.0, and a checkpoint every 2 s. The machine was a 32-core AMD EPYC virtual machine with ext4 without a
journal, and **busy** with other builds (load average 6 to 21). These are single runs, and recovery had a warm page cache.

| Queues, budget, offered rate, duration | Version | Entries/s | Append | Background thread busy | Capture p50 / max | Recovery |
|---|---|---|---|---|---|---|
| 30,000, 512 MiB, 1,000,000/s, 45 s | first | 784,000 | 666 ns | 77% | 0.5 / 21 ms | 9.6 s |
| | current | 1,000,000 | 436 ns | 67% | 0.8 / 23 ms | 2.1 s |
| 30,000, 32 MiB, 200,000/s, 20 s | first | 116,000 | 1,102 ns | 82% | 1.1 / 16 ms | 0.5 s |
| | current | 161,000 | 772 ns | 82% | 0.8 / 11 ms | 0.7 s |
| 300,000, 512 MiB, 200,000/s, 15 s | first | 200,000 | 1,522 ns | 10% | 6.3 / 37 ms | 2.9 s |
| | current | 200,000 | 1,251 ns | 6% | 6.0 / 32 ms | 1.4 s |

The first version ran with G1 and the current one with ZGC. The runs with 300,000 queues ended before the budget was full.
The two versions differ in two changes, one to the replica thread and one to the background thread.

**Flat arrays instead of an object per tail.** The guess was that an append would take tens of nanoseconds. A profile put
over half of the time in dependent cache misses: array, tail object, chunk table, chunk. With ZGC on both sides, 10 s at
1,000,000/s went from 653 to 438 ns per append, and recovery from 2.5 to 2.4 s.

**Write 32 files, then sync them.** The guess was 0.4 ms per sync. Creating a file cost several times more. A script wrote
16 KiB to each of 640 files in groups of 64, three times in alternation:

| Method | New file, µs | Existing file, µs |
|---|---|---|
| Write and sync one file at a time (first version) | 1,663 to 2,946 | 384 to 901 |
| Write all, then sync all (current) | 491 to 685 | 451 to 643 |
| The same with O_DIRECT | 497 to 873 | 224 to 417 |
| The same with `sync_file_range` after each write | 385 to 653 | 187 to 329 |
| The same with the syncs on 8 threads | 252 to 488 | 207 to 328 |

The last three are faster still. The last is now used; see [Concurrent syncs](#concurrent-syncs).

**Rejected: collecting 128 stores and executing them in one loop**, so that their cache misses overlap. Three alternating
runs gave 446, 469 and 431 ns per append without it, and 360, 414 and 416 ns with it. Recovery was 0.85 to 1.6 s against
0.68 to 1.4 s. That gain did not justify a second buffer that every read must flush. In a cluster it did; see [apply-cost.md](apply-cost.md).

## Journaled or rewritten tails

One run each of `flash-sale` at 60,000/s, for 10 s after 10 s of warm-up, on a **busy** machine (load average 28 to 30). The rewriting
variant pins the tails' chunks and encodes them on the background thread.

| Tails | Checkpoint file | Journal | Acknowledgement p50 / p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| Journaled (default) | 1.5 MB | 33 MB in 19 s | 2.1 / 12.3 | 13.8 |
| Rewritten | 24 to 26 MB | None | 3.9 / 15.6 | 16.4 |

With a checkpoint about every 3.5 s, rewriting wrote three times the bytes, although this workload's 10 s retention keeps the tails
short. With the default retention they would grow to 384 MiB. The latencies are too noisy to rank the two.

## What limits it

Once the budget is full, a queue is written about once for every 1.5 budgets of appended entries. Syncs per second are
therefore about `queues × rate × 32 B / (1.5 × budget)`: 1,200 for 30,000 queues at 1,000,000/s with 512 MiB, and 3,800 at
200,000/s with 32 MiB, which this disk did not sustain. Files shared by many queues would remove the queue count from that
formula, at the price of a block directory and of merging.

## Concurrent syncs

That formula became the limit of `plain --body-size=128B --saturate`: 30,000 queues reached half the rate of 64, with the replica thread
40% busy. The background thread synced one file after another, and the journal waited behind them.

These are single runs of 6 s after 9 s, on three four-core nodes that share a disk, with a `disk-budget` of 6 GiB. The last row also has
the log's change from zeros to `fallocate`, so it does not show the gain of grouping alone.

| Syncs | 30,000 queues, messages/s | 64 queues | Mean log sync, ms |
|---|---|---|---|
| Serial | 582,000 | 1,190,000 | 1.73 |
| On up to 8 threads | 921,000 | | 1.81 |
| The same, after one `syncfs` | 1,040,000 | | 2.09 |
| On up to 8 threads, with waiting journal and queue writes in one group (current) | 1,378,000 | 1,084,000 | |

`syncfs` was rejected although it gained, because it also waits for the unwritten data of every other program on the file system.
The runs with 64 queues did not saturate the nodes, whose deliveries lagged by up to 1 s, so they do not show that queues are free:
a message takes 4.1 µs of the nodes' CPU time with 30,000 queues, and 3.3 µs with 64.

## Tests

`CrashSimulation` crashes before random file operations, tears and reorders unsynced writes, and recovers from either
checkpoint or from a snapshot. These defects were injected one at a time:

| Defect | Seeds of `QueueIndexCrashTest` that fail, of 20 |
|---|---|
| No file sync | 20 |
| No directory sync | 20 |
| Journal files are retired while a tail needs them | 20 |
| Retired files are deleted one checkpoint early | 16 |
| The checkpoint is published before the journal is synced | 9 |
