# Sparse, overdue and dead timers

## Problem

Three faults had the same shape: the cost of a timer depended on its due time, and not on the work that it causes.

| Input | Observed |
|---|---|
| 20,000 timers a second with distinct past due times | Another topic's timers were 23 to 32 s late; 58 s if they were committed from transactions |
| One-byte timers spread over a year | 257,000 took 954 MiB |
| A disk full of 30-day timers, all cancelled, and their topic deleted | Sends stayed refused |

Every bucket has a tail in memory, of at least 256 bytes. Once the tails exceed their budget, each append evicts one as a synced 4 KiB
block. A year has 31,000 coarse buckets and the past has a fine one for every second, so both inputs paid a block and a sync for each
timer. A fire command also took at most 64 buckets every 5 ms, or 12,800 such timers a second.

The formats are in [docs/formats/queue-files.md](../docs/formats/queue-files.md#schedule-queues). The options that were not chosen
were compared on paper.

## Bounding the buckets

| Option | Assessment |
|---|---|
| More memory for tails | Full blocks for 31,000 buckets need 128 MB, half of the smallest budget. The tails did get half of the timer memory instead of a quarter |
| Publish an overdue timer at once, or file it under its arrival time | A transaction's overdue timers lose their order, and a cancellation cannot find the history from the handle |
| One overdue queue with absolute due times | An entry has no 41 spare bits, and every reader would need a second format |
| Fire punctual timers before overdue ones | Breaks the due-time order of a key, and leaves the syncs |
| Buckets that cover the gap between existing ones | Chosen. Lookup, search, cancellation and order stay as they were, and old buckets need no migration |

An overdue bucket is loaded whole, so it must never cover the future. The command's timestamp is one clock, so the bucket also ends
before the time of the latest fire command, which a majority had passed. That time is not a high-water mark, and never decides whether a
timer fires. The leader refreshes it while transactions hold timers.

Wide buckets start only beyond 128 coarse ones, because counts are per bucket: a few days of timers keep their 1,000 s resolution.

## Dead timers

A cancellation is an append that reads nothing, so apply cannot know whether it is a repetition.

| Option | Assessment |
|---|---|
| Subtract cancellations from a replicated count | Wrong after every retry |
| Every replica filters a bucket during apply | Needs all of its cancellations in memory across many commands and restarts |
| The leader sends the surviving entries | 32 bytes of log for each, while the disk is full |
| The leader scans, and sends a bitmap for each 4,096 events | Chosen. It reuses the split's stepwise copy |

Records do not wait for that purge: each replica's compaction uses the same scan. It has to be exact, because a record that one scan
omits may never be reported by a later one. Three ways to break that were found while designing it:

- The scan for growth gave up beyond 262,144 cancellations. The shared scan partitions by hash instead.
- During a split, a timer can be in a fine bucket while its cancellation is still in the coarse one. The scan reads the coarse one alone.
- In a coarse bucket, a cancellation with the right position and another second never reaches its timer. It must match both.

A purge must also not continue another leader's steps: those may have kept a timer whose cancellation the new scan drops.

## Measurements

Single runs of three nodes with two threads each on a **busy** 32-core machine. A second client sent 20 timers a second with a 1 s delay.

| Load | Memory / disk budget | Latest timer of that client | Schedule files |
|---|---|---|---|
| 400,000 past seconds at 20,000/s, newest first / oldest first | 1 / 8 GiB | 57 / 51 ms | 25 MiB |
| 1 million of them at 50,000/s | 256 / 256 MiB | 57 ms | 39 MiB |
| 200,000 of them, committed at once | 1 / 8 GiB | 331 ms | 13 MiB |
| 1.2 million over a year | 1 / 1 GiB | 39 ms | 62 MiB |
| 600,000 over a year | 256 / 256 MiB | 32 ms | 37 MiB |
| 800,000 over an hour | 1 / 1 GiB | 46 ms | 64 MiB |
| 400,000 over an hour, with 1.2 / 3.7 MiB of tails | 256 / 256 MiB | 1,290 / 171 ms | 134 / 41 MiB |

No send failed. The last row was a wrong guess: an hour's 3,600 fine buckets had seemed few enough for any budget. Shortening the fine
horizon would still leave the 1,000 of one split, so the timer memory now has a minimum of 8 MiB instead.

With 512 MiB and 1 GiB of disk full of 64 KiB timers, sends resumed within 15 s of the cancellations.
