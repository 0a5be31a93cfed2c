# The highest rate of one group

## Problem

At 500,000 `flash-sale` messages a second of 256 B, the leader's replica thread was 91% busy, while its node used 1.9 of 4 cores. A pause of
10 ms then takes 100 ms to work off, so the run missed the limits.

## Where the time went

Commit 4cd6dc3a on an otherwise idle 32-core AMD EPYC virtual machine, with 4 cores a node and the data on tmpfs, which removes the disk for
this diagnosis. [experiments/replica-profile](../experiments/replica-profile/README.md) has the command. This is the one run of three that kept up from its
start; it had no steal time. Acknowledgements took 6.2 ms at p50 and 19.6 ms at p99, and 20.3 ms in the worst window.

| Thread, ms of each second | Computing | In the kernel | Waiting |
|---|---|---|---|
| Leader: replica | 768 | 149 | 83 |
| Follower: replica | 788 | 75 | 137 |
| Leader: two network threads, each | 355 with the kernel | | 645 |
| Follower: the same | 160 with the kernel | | 840 |
| Log writer; index writer | 75; 80 with the kernel | | 925; 920 |

| Phase of the replica thread, ms of each second | Leader | Follower | Floor |
|---|---|---|---|
| Checking and routing records, with the prefetch | 162 | 199 | 50: two cache lines of each record and of its queue, overlapped |
| Index tails and journal | 117 | 127 | 55, by `TailBenchmark` |
| Writing to peers, or reading from the leader | 105 | 46 | 0: another thread can |
| Transactions, with their deliveries' index entries | 88 | 89 | 20: five misses each |
| Retention | 87 | 72 | 10 |
| Timers | 69 | 61 | 20: four misses and a copy each |
| Requests and responses | 99 | 18 | 20 |
| Copying and checksumming entries | 43 | 28 | 15: one copy |
| Deliveries | | 113 | 25 on a follower |
| Progress commits, Raft, other commands and polls | 147 | 110 | 30 |
| **All** | **917** | **863** | **220** |

The floors other than the index's are estimates from a miss of 120 ns. They put one replica thread's roofline at about 2.3 million messages a second.
That is above the roofline of the node's four cores, 1.05 million at the measured 3.8 µs a message, and of the generator's twenty, 840,000.

## Changes

Gains are ms of each second on the replica thread at 500,000/s. The first three are from three alternating rounds of 4cd6dc3a and a build with
only them, and the profile separates them. Together they took the leader from 1.76, 1.81 and 1.66 µs a message to 1.65, 1.63 and 1.57, and a
follower from 1.58, 1.61 and 1.54 to 1.49, 1.46 and 1.44. The third round had 8 to 11% steal time, and in the first and the third,
4cd6dc3a was working off a backlog at a tenth more than that rate.

| Change | Before | After | Cost elsewhere |
|---|---|---|---|
| A peer channel with over 48 MiB/s moves to a sender thread | Leader: 88, 93, 106 | 12, 14, 24 | That thread uses 125 ms, so the node uses about 45 more. Light traffic stays on the replica thread, and pays no wake-up |
| A record's header is read once, through a `ByteBuffer`, and the queues are prefetched in separate loops | Leader: 164, 162, 176; follower: 196, 199, 214 | 111, 106, 116; 126, 124, 126 | None found |
| Delivery locates a record once for all streams | Follower: 112, 113, 101 | 99, 99, 113; within the noise | None found |
| Size curves are in an array by row, and share one cursor. Each new curve had allocated 160 KiB | Leader: 87, 87; follower: 68, 72 | 62; 47 in one later run | None found |
| Scans of timers reuse their batch and their read buffer | A compacting node allocated 420 MB/s | 55 MB/s | 336 KiB for each read thread |

The last row is one run each on a busy machine, with 6 million timers. These have no figure of their own: the search for half messages runs only
when it can refuse a batch (2% of a profile), delivery does not read the header of a record of the current command again, and two calls for each commit
use no stream (3% and 1.5% of an unpaced replica thread).

## What did not work

Appends to the index tails cost 160 ns a message. The guess was that these are TLB misses, since even a loop of independent loads over the 400 MB pool did not
overlap them. `TailBenchmark` times the appends alone, in ns an entry, between copies of 1 KiB or 8 KiB for each entry:

| Design | 1 KiB | 8 KiB |
|---|---|---|
| Stores into scattered chunks (kept) | 54 to 72 | 112 to 115 |
| A loop of loads before those stores | 67 to 86 | 111 to 114; in a cluster, 100 ms of each second instead of 80 |
| [Each queue's open chunk in one dense region](../experiments/dense-open-chunks/README.md), copied out when full | 102 to 147 | 175 to 183 |
| The same without its loop of loads | | 136 to 148 |

The cost follows the number of cache lines, and the copy adds 1.25 for each entry. The log's traffic evicts a line between two appends wherever it lies.

These were not built:

| Option | Why not |
|---|---|
| Building and receiving entries in the tail cache | It saves one copy, 15 ms of each second at 256 B |
| Storing tails on another thread | At most 80 ms, less a wake-up for each batch and a wait for each read; [core-scaling.md](core-scaling.md) measured no gain |
| Consensus and requests on one thread, apply on another | It would relieve the leader by about 250 ms. But a follower is only 50 ms below the leader, and four fifths of its time is apply and delivery |
| Cheaper polls | An unpaced leader at 3,500/s spends 12% of its replica thread in all components' polls, and 52% in the kernel |

## A fleet

1,000 producers and 256 members send about one message in each request. `benchmarks/run tuning --clients=1000 --members=64 --rate=130000` on tmpfs, **one run each**:

| Variant | Acknowledged/s | Ack p50 / p99, ms | Leader: network / replica, µs | Steal |
|---|---|---|---|---|
| 8c0a09d2 | 112,000 | 10,035 / 10,224 | 12.0 / 7.0 | 19% |
| Three network threads instead of two | 133,000 | 5,325 / 5,571 | 11.6 / 6.2 | 9% |
| Also eight event loops for the generator's producers, instead of four | 151,000 | 724 / 1,414 | 12.9 / 5.9 | 2% |
| d3908670: both, and producers are asked to batch whenever the leader lacks CPU time | 136,000 | 11.7 / 222 | 15.3 / 5.6 | 3% |

Every run began its measurement with a backlog from the compiler's warm-up, and the steal time fell from row to row, so **no row shows a gain by itself**. The changes
were kept because of the CPU times: 130,000 × 15 µs is two whole cores for the leader's sockets, and the generator's event loops need seven. The further threads serve only
connections beyond the first 128, since each thread costs a wake-up for each commit. In the third row, the leader's replica thread was 98% loaded and yet reported no interval to
producers: in a backlog the callers are a closed loop, so the pacer's trials turn pacing off. The last run was not within limits.

## 44 million pending timers

`benchmarks/workloads/order-backlog.yaml` offers 24,300 orders a second, while the oldest of 44 million timers fall due at the same rate. It ran once, on 8c0a09d2 with
`DISK_BUDGET=31GiB` on tmpfs, for 180 s with 3.9% steal time. The timers were stored at 890,000/s. No promise was violated, and the sampled timers were at most 55 ms late.
The first window that missed the limits began at 110 s. **From 140 s on, sends stalled for seconds, and 1.3 million failed.**

The preload is 14 GB of log in which every record is live. Only a prefix of the log can be deleted, so compaction must copy all of it before it frees anything.
It starts at 75% of the budget and must end by 88%, which leaves 4 GB, or about a minute of this load. A pass copies at most 2 million records, and took 14 s on average, and
begins with a count of all 44 million references. That is at most 45 MB/s, and over 200 would be needed, so admission holds the sends back. A run with 8 million timers and
7 GiB stalled in the same way. There, scans of the timers were 21% of the leader's replica thread.

By this calculation, a budget of eight times the dense part avoids the stall; that was not run. A shop's timers are a seventh of its log and are compacted as they age, which a preload
cannot reproduce in less than 30 minutes. The fix is for compaction to keep segments that are almost all live, instead of copying them. That needs a log with holes, and was not built; [an earlier and faster copy](compaction.md#a-prefix-of-live-timers) was.

## What stands in the way

Single runs of d3908670, which also has [pacing on shortage](pacing-on-shortage.md) and no segment erasure. The first row is from the same machine just before.

| Commit, load, cores a node | Acknowledged/s | Ack p50 / p99, ms | Replica thread of the leader / a follower, µs | Steal | Within limits |
|---|---|---|---|---|---|
| 4cd6dc3a, `flash-sale` 256 B at 500,000/s, 4, tmpfs | 550,000, from a backlog | 2,959 / 4,424 | 1.75 / 1.65 | 3.7% | No |
| The same on d3908670 | 499,000 | 5.4 / 14.0 | 1.70 / 1.57 | 2.2% | Yes, for 20 s |
| `tuning` 256 B at 750,000/s, 4, tmpfs | **688,000** | Overloaded | 1.36 / 1.30 | 0.2% | No |
| The same with `thread-count` 8, unpinned | 709,000 | Overloaded | 1.36 / 1.38 | 0.1% | No |
| `flash-sale` 1 KiB at 200,000/s, 4, on the disk | 127,000 | Overloaded | 3.29 / 2.45 | 0.0% | No |

Three alternating rounds of 4cd6dc3a and 252f2311 at 500,000/s are void: with 30 to 38% steal time the former acknowledged 215,000 to 324,000/s, and with 41 to 43% the latter
162,000 to 208,000/s. They do not exclude that more threads and commits cost throughput on such a host.

The second row by phase. Its leader made 800 commits a second instead of 550, since it now paces only as much as keeps its threads below 90%.

| Phase of the replica thread, ms of each second | Leader | Follower | Floor |
|---|---|---|---|
| Checking and routing records, with the prefetch | 116 | 132 | 50 |
| Index tails and journal | 124 | 126 | 55 |
| Writing to peers, or reading from the leader | 35 | 57 | 0 |
| Transactions | 96 | 99 | 20 |
| Retention | 62 | 47 | 10 |
| Timers | 77 | 64 | 20 |
| Requests and responses | 114 | 34 | 20 |
| Copying and checksumming entries | 45 | 21 | 15 |
| Deliveries | 10 | 115 | 25 on a follower |
| Progress commits, Raft, other commands and polls | 190 | 140 | 30 |
| **All; of that in the kernel** | **869; 98** | **835; 108** | **220** |

- **With 1 KiB bodies, the shared disk is the limit.** It took 450 MiB/s, a log write took 30 ms, and the leader's replica thread was 47% loaded.
- **With 256 B, it is the three replica threads together.** At 688,000/s the leader's was 95% loaded and a follower's 89%. That is half of the roofline of the leader's four cores, 1.33 million/s
  at 3.0 µs a message, and 3.3 times below the estimate for one thread. No single phase is above a sixth of the thread, and most are chains of dependent cache misses. Eight cores add 3%,
  which is within the noise. Only apply partitioned by queue would divide that work, with sessions, transactions and timers in a serial stage before it.
- **The generator is the next limit.** It used 17 of its 20 cores at 688,000/s. Its profile is flat too: the checker's cache misses are a sixth, and the collector a tenth. Neither it nor the client library was changed
  for this, apart from the fleet's event loops.
