# Which log stalls are ours

## Problem

`flash-sale` at 300,000/s of 256 B missed its limits with a p99 of 123 ms, while the disk wrote only 371 MiB/s. `benchmarks/disk-rate` measures throughput, which says nothing about a commit's latency at a lower rate.
`benchmarks/disk-latency` now commits as three nodes do, without a broker, and [stall-timeline](../experiments/stall-timeline/README.md) names the operation that was slow first in each stall.

## Where the time goes

Six runs of 30 s after 35 s of warm-up, with 12 GiB and a flight recording, on an idle 32-core AMD EPYC virtual machine. Its three nodes share one virtio disk, whose ext4 has `discard` and no journal. The runs alternate between 5a34a40c
and a build that differs in [firing](burst-pacing.md), which hardly matters here. Stolen time was at most 0.4%. None had a failed send or a violation, and **none was within limits**.

| Figure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Acknowledgement p50, ms | 6.1 | 7.3 | 5.7 | 6.3 | 6.5 | 6.6 |
| Worst window's p99, ms | 151 | 103 | 76 | 34 | 42 | 106 |
| Seconds with a p99 of 20 ms or more | 56 to 65 | 46 to 59 | 36 to 38; 58, 61 to 65 | 57 to 65 | 36 to 50, but 40 | 38 to 51 |
| `batching`, `write`, `apply`: p99, ms | 7.5, 20, 7.5 | 10, 30, 10 | 7.5, 20, 7.5 | 7.5, 15, 7.5 | 7.5, 15, 7.5 | 10, 30, 7.5 |
| Stalls that began with a log write, ms in all | 419 | 682 | 217 | 208 | 94 | 806 |
| With a sync of the index journal | 92 | 219 | 85 | 111 | 68 | 360 |
| With the deletion of an index file | 47 | | 121 | 35 | | |
| With a sync of a checkpoint | | | 38 | 48 | 148 | |
| Longest collection, ms | 8 | 9 | 8 | 7 | 7 | 9 |

An empty cell was not among that run's six largest causes. The measured seconds are 36 to 65.

**Every slow second lies in a period of up to 15 s, and all other seconds are within the limit.** The periods begin at another time in each run, and the node's checkpoints and scans repeat far more often.
In them, the log's own direct writes are the operations that are most often slow first, typically for 10 ms.

After each run, `benchmarks/disk-latency 10 370 512` had a p50 of 2.0 to 2.1 ms and a p99 of 2.8 to 3.0 ms. That is the roofline of the `write` stage, whose mean was 2.3 to 4.7 ms.
**It does not show whose the slow periods are**, because it ran for only 10 s, on 1.5 GiB. The guess is the host's write-back of about 30 s of dirty data, which only a bare run of that length and working set would meet.
`DISK_RATE=1` makes such a run. The only one so far was on a busy machine, and void.

## What is ours

| Suspect | Finding |
|---|---|
| Preparing and deleting segments | Among the six largest causes of no run |
| The file system's journal | There is none here |
| Collections | Eleven or twelve in 30 s on the three nodes, of 58 to 72 ms in all |
| Syncs of the index journal and of checkpoints | They extend a file, so each needs more requests than a log write. They were slow first in many stalls, but that does not show that they caused them |
| Deleting a retired index file | One `unlink` took 71 ms and stalled the logs. It probably waits for a discard of each extent |
| Retention's scans, on the replica thread | A step takes 0.1 to 0.3 ms at the median, and the size and expiry scans' steps of over 0.1 ms take 8 ms of each second on the leader. A scrape of the metrics takes 12 ms of each second. These are from a busy machine at 90,000/s |
| Capturing a checkpoint | 5 to 7 ms every 2.5 s, in the same run |

## Not built

| Option | Why not |
|---|---|
| Recycling the journal's files, as the log's segments | It would end their allocation and their discards, and is the next step. A backup or a snapshot that has a retired file open would then read other content, and the disk budget must count the spare files |
| A common time budget for the replica thread's scans | The first guess was that they lengthen every poll while they run. Their steps are too short and too few to explain a p99 |
| Fewer bytes | The device gets 1.4 bytes for each byte of these records. Removing all indexes and timer copies would save a seventh |

The highest rate within limits for five minutes was not measured.
