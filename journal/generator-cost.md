# A generator that can offer 500,000 messages a second

## Problem

At 250,000 messages/s of `flash-sale` with 256 B bodies, the generator used 53 to 56 µs of CPU time a message on fe53309, and 48 to 51 on
0728fbfe ([runs-0.2.md](runs-0.2.md)). Twice that rate would have needed 24 cores, and the generator has 20.

Two thirds of that time was in the carriers of the JDK's virtual thread scheduler. No method was expensive: the samples lay on loads of
objects that another core had written last, and on waking and parking carriers.

All figures below are **single runs** of 8 to 20 s on a 32-core virtual machine with other tenants, with the generator on 20 cores. Steal
time raises them, so a difference below about 3 µs is not established. The broker and the client library changed between the rows too.

## CPU time

`benchmarks/run tuning --body-size=256B --rate=250000`, in µs a message:

| Variant | Total | Callers and handlers | Event loops | Collector | Steal |
|---|---|---|---|---|---|
| 0728fbfe, under a profiler | 51.0 | 37.8 | 9.9 | 2.5 | 4.2% |
| Only generational Shenandoah, with huge pages | 47.1 | 35.8 | 9.6 | 1.0 | 1.2% |
| Only the first set of changes | 37.6 | 24.0 | 10.4 | 2.2 | 6.6% |
| Both, under a profiler | 29.7 | 18.9 | 9.0 | 0.8 | 0.5% |
| Both sets of changes | 35.9 | 21.6 | 11.1 | 2.2 | 3.7% |
| Both sets, and Shenandoah | 26.5 | 16.0 | 8.2 | 1.4 | 0.2% |

The first two runs had the nodes' data on a loop device by mistake, which slows their syncs. The changes of a set were measured only together.

- **First set.** Each pacer and its callers run on one `Carrier`, and so do the handlers of a member. Callers are still virtual threads that
  block in `send`. A carrier keeps its own list of sleeping threads, and is not woken if its next tick is near. The checker finds a message
  in a ring, the schedule has a FIFO queue for each gap instead of a heap, and samples are striped by platform thread. `CarrierLimiter` is gone.
- **Second set.** A pacer's callers use its own clients if it has at least four, a finished message stays in the ring, and bodies are read
  without a `ByteBuffer`. Its gain is within the noise.

The costs of these changes:

- A custom scheduler needs two private members of `java.lang`, and so `--add-opens`. `VirtualThreadAccess` contains both.
- In `bench run`, a member's handlers are concurrent but no longer parallel. Fault tests and `bench chaos` keep the client's default executor.
- At high rates, consecutive steps of an order change their client with a probability of at least 75%, instead of 98%. SKU keys still come
  from all clients.
- The ticks add up to 0.5 ms to each measured acknowledgement and to each handler's 2 ms. Both count against the broker.

## The collector

Shenandoah was cheapest at 250,000/s, and choosing it for that was a mistake. `flash-sale --body-size=256B --rate=500000`, in ms:

| Collector | Pauses | Schedule delay p99 | Acknowledgement p99 | Delivery p99 | Steal |
|---|---|---|---|---|---|
| Generational Shenandoah, two runs | | 42, 95 | 58, 110 | 62, 129 | Not recorded |
| With `-XX:-ShenandoahPacing` | | Not recorded | 51 | 63 | 0.2% |
| Also 3 concurrent threads and 8 handler carriers | Under 2 | 34 | 47 | 86 | 1.3% |
| G1, `-Xmn10g -XX:MaxTenuringThreshold=0` | 32 to 51, every 3 s | 38 | 55 | 58 | 1.9% |
| G1, `-Xmn12g`, with fewer objects for an idle key | 27 to 39, every 4 s | 45 | 62 | 124 | 1.8% |
| Parallel, `-XX:+AlwaysTenure`, `-Xmn400m` or `-Xmn15g` | 14 to 18; 29 to 42 | The disk was throttled | | | |
| **ZGC, 15 GiB in huge pages** | | **2.8** | **19.1** | **24.7** | 2.4% |
| The same with `-XX:ZTenuringThreshold=1` | | 4.6 | 21.7 | 27.3 | 3.3% |
| ZGC without huge pages | | The disk was throttled | | | 3.6% |

With Shenandoah, each second that contained the end of a cycle had a p99 of 40 to 120 ms. Its allocation pacing was the first guess, and wrong;
promoting objects after one cycle did not help either. The likely cause, which no run confirmed, is that every suspension of a virtual thread
takes a slow path while the heap has forwarded objects, and the generator suspends about a million a second.

ZGC's heap is shared memory, for which these kernels have huge pages disabled. `benchmarks/with-huge-heap` mounts a private tmpfs that has them.
Over whole runs, the process used 376 s of CPU time with it and 423 s without, but the latter run was longer and had a throttled disk.

## Result

`benchmarks/run flash-sale --body-size=256B --drain-timeout=2s` on 98d91e26, once each. The generator costs less than half of what it did on
fe53309, and misses the 20 µs that were sought.

| Rate, measured period | Generator, µs | Of that, event loops | Acknowledgement p99, ms | Mean log sync, ms | Steal |
|---|---|---|---|---|---|
| 250,000/s, 10 s | 24.9 | 6.4 | 15.4 | 0.84 | 0.6% |
| 500,000/s, 20 s | 24.8 | 6.1 | 1,418 | 2.47 | 4.4% |

The second run ended its warm-up 1.7 s behind its schedule, and caught up at only 517,000/s. The workload allows 10,000 calls in progress, so at
500,000/s a backlog shrinks only while the mean latency of a call is below 20 ms. That limit was not raised.

## What remains

About half of the handlers' time is the checker, nearly all of it cache misses on a message that one core wrote and four others read. These
options were not built:

| Option | Why not |
|---|---|
| Check deliveries in batches, after the handler returns, to overlap the misses | A later check can miss an uncommitted delivery, and can invent a misordering at a handover |
| Batch handlers | They change the workload |
| Run callers and handlers on the event loops | The client library's cost could no longer be told from the generator's |

## The fixed time of a run

Starting a cluster, creating 30,000 queues and cleaning up take about 12 s together. The other 40 s of a short `flash-sale` run were spent
waiting for its 20 s timers, once in the warm-up and once in the drain. The case `tuning` has 5 s timers, and takes 35 s in all.

## Charts

The hand-written SVG charts were replaced by JFreeChart and Batik, which add 3.2 MB of jars with a font. They measure labels with AWT, whose
initialization is known to fail on a server without fonts. `ChartImages` therefore loads its own font and an empty font configuration; that was
tested with a `FONTCONFIG_FILE` that lists no font. The charts have lost their tooltips.
