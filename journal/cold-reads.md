# Cold reads and catching up

## Problem

Reads of old records share the disk with log syncs, and a consumer group that had fallen behind on 30,000 queues drained slowly
([baseline.md](baseline.md)). Figures are single runs on the machine of [timer-bodies.md](timer-bodies.md).

## What background I/O costs a sync

`experiments/disk-interference/interference.c` times a 64 KiB direct write and its fdatasync beside each load.

| Load | Threads × size | Throughput | Sync p50 / p99, ms |
|---|---|---|---|
| None | | | 0.18 / 0.32 |
| Random direct reads | 1 × 4 KiB | 15,900/s | 0.21 / 0.40 |
| | 6 × 4 KiB | 49,900/s | 0.31 / 0.83 |
| | 24 × 4 KiB | 66,500/s | 0.80 / 1.26 |
| | 3 × 32 KiB | 691 MB/s | 0.34 / 0.59 |
| Random buffered reads | 6 × 4 KiB | 44,600/s | 0.36 / 1.16 |
| Sequential direct reads | 3 × 256 KiB | 2,483 MB/s | 0.62 / 1.11 |
| | 6 × 1 MiB | 2,122 MB/s | 16.9 / 21.1 |
| Sequential buffered reads | 1 × 256 KiB | 1,653 MB/s | 0.25 / 7.9 |
| | 3 × 1 MiB | 2,117 MB/s | 0.27 / 43.7 |
| Sequential direct writes | 3 × 256 KiB | 2,200 MB/s | 0.67 / 1.24 |
| | 3 × 1 MiB | 2,060 MB/s | 3.8 / 5.0 |

The guess was that random reads hurt most. What hurts is the bytes that are queued at the device, and beyond 768 KiB they add no
throughput. This machine's read-ahead is 8 MiB, so any sequential buffered reader, such as the scrub or a rebuild, queues that much.

| Option | Assessment |
|---|---|
| Lower `read_ahead_kb` | Needs root, and an operator who knows |
| `O_DIRECT` reads | Each member of a lagging group would read the whole log again, unless the node had a block cache of its own |
| `POSIX_FADV_RANDOM`, reads of 128 KiB, and 384 KiB in flight for each node | Chosen. It needs four C library calls, since a `FileChannel` hides its descriptor |

Checkpoints and the staging file are written in pieces of 256 KiB for the same reason.

## Catching up in log order

Cursors used to take turns, each reading as much of its queue as fitted. With 30,000 queues, neighbouring records of a queue are
megabytes apart, so that was a random read for each record. A stream now merges its lagging cursors by log position. Up to four reads
overlap and share cursors, so they are sent in the order of selection. Oldest-first would make a fired timer wait for another queue's
backlog, so recently published records have a merge of their own.

`cold-replay`, changed to 60,000/s with a fifth group offline for 40 s, and the page cache evicted:

| Version | Backlog of 2.4 million drained in | Worst window's p99 of acknowledgement / delivery, ms |
|---|---|---|
| Reads of 512 KiB, all started in one poll | 7 s, at 6.7 times the live rate | 77 / 141 |
| Reads of 256 KiB, one started per poll; apply in slices of 128 KiB | 7 s | 17 / 230 |

In the second row, delivery was slow only in the first two seconds, and had a p99 of at most 21 ms in the other five. The probable cause
is that adding 30,000 cursors and starting their reads lengthened each poll while apply got a fixed slice of it, so the follower fell
behind. Reads now yield while apply lags, and a cache miss counts toward a poll's delivery budget. That run was not repeated afterward.

With those changes, at 29,200/s with 1 GiB nodes, on a **busy** machine (load average 20 to 36):

| Run | Worst window's p99 of acknowledgement / delivery, ms |
|---|---|
| A fifth group replays 22 s | 16.3 / 28.0 |
| A follower is killed, erased and rebuilt from about 1 GB of log | 40.7 / 48.7, in the window of the kill |

## A replay beside 100,000 messages/s

`cold-replay`, changed to a fifth consumer group that is offline for 20 s, with `--rate=100000 --warm-up=10s --duration=35s`. The machine is that
of [delivery-path.md](delivery-path.md). Each row is one run, and adds to the row above. The two middle runs had a profiler, and the third 9% steal time.

| Version | Backlog of 2 million drained in | Worst window's acknowledgement p99, ms |
|---|---|---|
| Before | 19.9 s | 44 |
| Prefetch 16 MiB ahead of a dense reader; try long runs in the page cache first, without a permit | 19.3 s | 213 |
| Try short runs there too | 16.8 s | 131 |
| Every part of a read tries the page cache before it takes a permit | 10.8 s | 38 |

The first version drained at the live rate, so the replaying group never caught up with newer messages. The checker counts it as caught up once
the original backlog is handled, and reported 3,496 of its timers as late. The later runs had no violation.

A third of the read threads' CPU time went to the semaphore that limits the bytes in flight. My first guess was that reading ahead would keep readers
away from it. They caught up with the read-ahead instead, and then held permits while they waited for the same pages or copied cached ones. The second
guess was the scattered bodies of old timers. Those do halve the rate, probably because they need a second pass over an older part of the log.
The last change was not measured without the two before it.

The attempt is a `preadv2` with `RWF_NOWAIT`. If a kernel starts reading the missing pages for it, each cold read thread can have 128 KiB in flight
beyond the limit. That may be part of the gain.

The last run still missed the delivery limit of 100 ms in one window, with 142 ms. That comes from the second in which the members join. The first receives all 30,000
queues and releases most of them again, on event loops that the generator shares with the live consumers. Whether those or the followers cause the delay is unknown.
