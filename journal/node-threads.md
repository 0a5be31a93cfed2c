# Node threads and JVM options

## Problem

A thread wake-up costs up to 90 µs on the 32-core virtual machine, so the number of hand-offs between a client's socket and the
follower's disk decides the latency of a synchronous send. Collector pauses count against a p99 limit of 20 ms, and
72 nodes must fit on one machine.

## Thread layout

These choices come from counting hand-offs; the alternatives were not built.

- The replica thread is the event loop of the peer channels (Netty's `ManualIoEventLoop`). With peer channels on network threads,
  each replication round trip would have four more hand-offs. The cost is that the replica thread makes the peer socket calls.
- Client channels stay on network threads, because checksums and delivery writes grow with the traffic and can run in parallel.
  There is one task per connection per read cycle inbound, and one per network thread per poll outbound.
- The controller replica shares the replica thread. It is idle except for topic changes, and its own thread would double the idle
  wake-ups of three nodes and need a second set of peer connections. It has its own I/O threads, so its syncs never queue with the log's.

## Collector

`flash-sale` at 29,200 messages/s, 12 s of warm-up and 15 s measured, on one local group with `memory-budget` 4GiB and
`thread-count` 4. These are single runs on a 32-core machine that other builds and load tests were overloading.

| Options | Load average | Safepoints on 3 nodes | Median | Longest | Acknowledgement p50 / p99 | Resident memory |
|---|---|---|---|---|---|---|
| ZGC | 114 | 82 | 0.13 ms | 3.4 ms | 10.8 / 48.2 ms | 1.2 to 1.4 GiB |
| ZGC, `-Xms1g -XX:+AlwaysPreTouch` | 105 | 76 | 0.15 ms | 8.7 ms | 12.4 / 45.5 ms | 1.9 GiB |
| G1, 10 ms pause target, transparent huge pages | 62 | 21 | 15 ms | 51 ms | 5.2 / 21.0 ms | 1.1 GiB |

Latency follows the load average here, so it ranks nothing. The pauses differ by a factor of 100, and ZGC is the default.
Touching the heap in advance showed no gain under this noise and costs 0.6 GiB a node, so it is off; `--jvm-option` enables it.
Both comparisons need repeating on a quiet machine.

## Other measurements

- An idle node used 1.9 to 2.2% of a core: 1.2 to 1.5% for the replica thread's 10 ms poll and heartbeats, and 0.5% for ZGC's
  director thread. The aim was 1%. Reaching it needs components that report their next deadline, in place of the fixed poll interval.
- `cluster start` took 3.0 s for one group and 21 s for 24 groups, where all 25 elections ended in term 1.
- A class data sharing archive shortened `topic list` from 0.96 to 1.07 s to 0.85 to 0.86 s. That did not justify a training run in every build.

## Wrong guess

We assumed that `duplicate()` keeps a buffer's indexes. On the first real cluster, both followers stopped at the first entry that came through a socket.
`duplicate()` of a pooled `retainedSlice()` has the indexes of the parent buffer, so an absolute offset into the slice pointed at other
bytes. `NodeLifecycleTest` runs real sockets and pooled buffers, and failed on this defect.
