# How the trade-offs were measured

## Method

Three nodes with four pinned cores each, and the generator, ran on an otherwise idle 32-core virtual machine. Each run had a new cluster.
The variants ran in turn, in three rounds, and each table cell lists the rounds in order. No run had a violation. "Default" had the
sequential marker, and G1 with half of the heap as its young generation.

| Series | Commit | Arguments after `benchmarks/trade-offs VARIANT... --` |
|---|---|---|
| One sender | `417a3fa`, with that young generation | `benchmarks/workloads/synchronous.yaml --saturate --warm-up=8s --duration=5s` |
| 200,000/s | The same | `flash-sale --rate=200000 --warm-up=12s --duration=10s --drain-timeout=4s` |
| 100,000/s | `3763b91` | The same with `--rate=100000`, on a copy of `flash-sale` whose timers are due after 10 s |

These runs are short. They end before segments are recycled, so they include the zero fill of new segments. At 200,000/s, timers fired
only in the last 2 s.

**The virtual machine's host was shared.** In the 100,000/s series, the virtual CPUs together usually waited 0.1 to 0.3 s per second for
the host. From the end of round 1 through much of round 2 that was about 3 s, and the default's median doubled. A difference counts
only if rounds 1 and 3 agree; for the JSON runs, which came last in each round, rounds 2 and 3.

The results are in [sockets-and-spinning.md](sockets-and-spinning.md), [sync-marker.md](sync-marker.md), [compression.md](compression.md),
[commit-log.md](commit-log.md), [timer-bodies.md](timer-bodies.md) and [queue-index.md](queue-index.md).

## A failed series at 200,000/s

The guess was that short runs at the target rate would separate the variants best. None of the 18 runs was within the workload's limits,
and the runs of one variant differ more than the variants do.

| Variant | Thousand messages/s | Acknowledgement p50, ms | p99, ms | Failed sends |
|---|---|---|---|---|
| Default | 163; 194; 163 | 2,826; 13.1; 685 | 4,735; 484; 2,849 | 534,056; 0; 103,921 |
| `buffered` | 160; 185; 198 | 2,488; 12.0; 20.2 | 3,426; 1,363; 46.5 | 265,436; 0; 0 |
| `single-sync` | 199; 195; 200 | 7.0; 8.2; 9.4 | 48.7; 26.8; 27.5 | 0 |
| `io-uring` | 188; 193; 200 | 12.6; 13.9; 12.8 | 754; 39.2; 35.1 | 0 |
| `spin` | 194; 200; 170 | 9.0; 10.5; 1,453 | 361; 30.1; 2,613 | 0; 0; 51,449 |
| `lz4`, random bodies | 186; 195; 186 | 9.9; 8.7; 12.6 | 1,284; 262; 811 | 0 |

The virtual CPUs waited 0.1 to 1.0 s per second. The shares of the host, the short warm-up and the zero fill in these stalls were not
separated. Only `single-sync` had no stall of its acknowledgements, and its delivery p99 was still 151 to 441 ms.

## Speed changes, undone one at a time

Four changes of [hot-path.md](hot-path.md) were each undone on top of `3763b91`, and ran
`plain --saturate --queues=30000 --body-size=128B --warm-up=8s --duration=5s --drain-timeout=4s`.

| Undone | How | Thousand messages/s |
|---|---|---|
| Nothing | | 1,048; 858; 881 |
| G1 | `-XX:-UseG1GC -XX:+UseZGC` on the nodes | 863; 700; 829 |
| Prefetch of per-queue state | `prefetchState` returns at once | 1,092; 1,138; 725 |
| A busy producer's smaller window | `BUSY_BATCH_WINDOW = 4` | 1,144; 813; 1,190 |
| Write buffers in huge pages | `Blocks.allocateAligned` never uses them | 1,176; 1,153; not run |

G1 was faster than ZGC in each pair of consecutive runs, by 21, 23 and 6%. The other three gains were not confirmed: without each, two
runs were faster than the default's. That does not show a loss either, because the virtual CPUs waited up to 2.8 s per second, and runs of
one build differ by up to 57%. This workload also writes little to the disk and probably fills its batches, so it suits the last two
changes poorly. The short polls and the generator's wake-ups were not undone.
