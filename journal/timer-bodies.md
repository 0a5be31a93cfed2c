# Timer bodies

## Problem

A timer fires by reference, so its body is wherever the log had its end when the timer was sent. In `flash-sale` that is 20 s back,
outside the tail cache, and each replica made a disk read for each timer. In `timer-burst`, 3 million bodies are spread through 12 GB,
one for each 4 KiB. The mechanism is in [docs/formats/queue-files.md](../docs/formats/queue-files.md#timer-bodies).

Figures are single runs on a 32-core virtual machine, with three nodes of four cores and 4 GiB on one virtio disk. The machine was
otherwise idle unless it says busy. The nodes had a temporary thread that sampled the replica thread's stack during stalls.

## Roofline

[cold-reads.md](cold-reads.md) has the disk's limits: 66,000 random reads a second, or 2.4 GB/s, for all three replicas together.

| Bodies come from | `flash-sale` at 200,000/s | The burst |
|---|---|---|
| Random log reads | 36,000 reads/s: over half of the disk | 9 million reads: 136 s |
| A scan of the log | 660 MB/s | 36 GB: 15 s of the whole disk |
| Copies, grouped by due second | No I/O; 265 MB of memory a node | 1.8 GB: under 1 s |

The page cache is also too slow a destination: reading scattered records from it reached 600,000 a second on four threads, which is a
node's whole CPU for the minimum rate of the burst.

## Options

| Option | Assessment |
|---|---|
| Prefetch from the log into the page cache | The first version. It remains the fallback for bodies that do not fit in memory |
| Prefetch from the log into the node's own cache | Built: `timer-bodies: prefetch` |
| Copy each body into its schedule queue | Not built. The copy would have to be synced, journaled, scrubbed, repaired and sent in snapshots, and 60 million timers would double the disk use |
| Copy into a local cache that swaps to a file, and read from the log what it lacks | Built, and the default. Nothing is synced, and every failure falls back to the log |

The file has 1/16 of the disk budget, which is an eighth of the burst workload's bodies. Admitting bodies in order of arrival would
fill it with ordinary seconds and leave most of the burst in the log. Evicting needs a priority queue and rewrites. Instead, a body is
copied only if its second already has a threshold of uncopied ones, and the threshold doubles with each tenth of the file.

## Measurements

`flash-sale` at 100,000/s for 20 s. The second row also has the checkpoint changes of [stalls.md](stalls.md) in part.

| Bodies | Disk reads/s | Acknowledgement p50 / p99, ms | Timer lateness p99, ms | Largest node, GiB |
|---|---|---|---|---|
| Prefetched into the page cache | 7,100 (118 MB/s) | 4.5 / 30.0 | 42 | 2.0 |
| Copied | 0 | 3.6 / 23.7 | 27 | 2.2 |

The two settings, in three alternating rounds.
[trade-off-runs.md](trade-off-runs.md) has the commands and conditions of these short runs; the host slowed round 2 of `flash-sale`.

| `flash-sale` at 100,000/s | Acknowledgement p50, ms | p99, ms | Delivery p99, ms | Cores, all nodes |
|---|---|---|---|---|
| Copied | 3.7, 8.3, 3.9 | 14.2, 21.3, 15.8 | 16.3, 24.2, 17.5 | 4.7, 4.1, 4.5 |
| Prefetched into the node's cache | 4.4, 18.8, 3.9 | 23.2, 46.0, 13.6 | 30.7, 50.3, 16.2 | 5.0, 4.3, 4.8 |

Prefetching used 0.2 to 0.3 more cores in every round. Its latency was higher in one undisturbed round and not in the other.

`benchmarks/run timer-burst --duration=40s` with `DISK_BUDGET=24GiB`: 60 million timers, with copied bodies. The second row used
`--preload-time=60s`, and also has G1 and the shorter apply and delivery slices, so it does not show the
gain of the pacing by itself.

| Firing | Timers stored per second | Latest timer | Worst window's p99 of acknowledgement / delivery, ms | Largest node, GiB |
|---|---|---|---|---|
| A command every 5 ms, of up to 30,000 timers | 1,511,000 | 1.8 s | 145 / 178 | 3.0 |
| Commands of about 1,500 timers, in a window | 1,327,000 | 2.7 s | 11.7 / 35.0 | 3.1 |

While bodies were loading, the p99 was 3 to 7 ms. The staging file reached 1.2 GB. The preload saturated the disk, so a part of the
burst was not copied, and the replicas together read about 55 MB/s of log for it.

The same burst with only 3.2 million timers pending and 5,000 live messages a second, on a **busy** machine:

| Run | Latest timer |
|---|---|
| Copied, first pacing | 1.4 s |
| The same, with the leader killed during the burst | 1.8 s |
| Copied, current pacing, with the leader killed during the burst | 2.4 s |
| Prefetched, current pacing | 1.8 s |

No run broke a promise. These bodies are contiguous and were mostly still in the tail cache, so the last row shows only that prefetching
works. It has not been run with 60 million timers, and neither has the failover.

## Wrong guesses

- The bodies were expected to be the whole problem. With all of them in memory, the first full run still missed the live limits.
  A command's count was the rate times the time since the last one, so a slow poll made the next command larger, and apply stalled for
  30 ms at a time. A window of unapplied timers reverses that feedback, and widens only as the deadline nears.
- The prefetch rate was first fixed when a second began to load. The burst was still growing then, so two replicas had to read the
  rest in the last seconds. The rate now follows the remaining count.
- Small commands at a fixed interval fired only 150,000 timers a second on an idle replica, which polls every 10 ms. Existing tests
  caught that; a token bucket now allows several commands in a row.

The copies first did not survive a restart; [timer-restart.md](timer-restart.md) changes that, and replaces the doubling threshold.
