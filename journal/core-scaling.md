# Using more cores in one node

## Problem

One thread applies every command. It limited a broker group to about 300,000 `flash-sale` messages a second, while each node used 1.5 of
its 4 cores. Two designs can use more: to divide the index appends among threads, or to run several broker groups in one process.

## Options

| Design | What runs in parallel |
|---|---|
| Serial apply (chosen) | Network threads, delivery copies and file syncs. [Apply was made cheaper](apply-cost.md) instead |
| [Partitioned tails](../experiments/partitioned-tails/README.md) | Also the storing of index entries, on one thread for every two cores |
| [Several broker groups in one process](../experiments/groups-in-one-process/README.md) | Everything. There were two broker groups on 2 and 4 cores, and four on 8 |

## Measurements

The workload was `plain --body-size=128B --saturate` on 30,000 queues in all, because the generator cannot saturate the nodes with
`flash-sale`. The three processes shared one disk of a 32-core virtual machine. With 8 cores each, the generator shared their cores.
Each figure is **one run of 6 s after 9 s**, in which the compiler still took 10 to 30% of the CPU time. Runs of one build differ by a fifth.

| Design | 2 cores, messages/s | µs a message | 4 cores | µs | 8 cores | µs |
|---|---|---|---|---|---|---|
| Serial apply | 856,000 | 5.8 | 1,378,000 | 4.1 | 527,000 | 5.0 |
| Partitioned tails | 822,000 | 6.4 | 1,155,000 | 4.9 | 515,000 | 6.0 |
| Several broker groups | 759,000 | 7.4 | 1,412,000 | 4.8 | 565,000 | 7.8 |

**The rates on 8 cores say nothing about scaling.** The disk had slowed to about 400 MiB/s, a log sync took 7 to 9 ms instead of 2,
and no process used more than 1.6 cores. They were not repeated.

## Decision

Apply stays serial. It needed the least CPU time on every core count, and no other design was faster by more than the noise.

Partitioning added 0.1 µs of work on its own threads, and the replica thread's time changed by -0.07 to +0.04 µs. The wrong guess was that
index appends are most of apply. Once they are batched they are under a tenth of the replica thread, and sessions, transactions,
timers and offsets must stay in log order.

Only several broker groups divide that serial work, so they should win on a large machine with a fast enough disk. That needs no
new code, since a machine can run one process for each. Sharing a process would add a common heap, common pauses and common crashes.
