# Measurements of 0.1.0 and 0.2.0

Every acknowledgement waits for `fdatasync` on a majority, and every message is checked. A run is *within limits* if each 10 s
window has an acknowledgement p99 of at most 20 ms, a p99.9 of at most 100 ms and a delivery p99 of at most 50 ms.
[benchmark.md](../docs/contributors/benchmarks.md) defines the workloads, and `benchmarks/run CASE` runs a [case](../docs/contributors/benchmarks.md#cases).
A figure is one run unless stated. The first section compares 0.2.0 with 0.1.0. **All later sections were measured on 0.1.0** and the
builds before it, which the [journal](hot-path.md) describes.

The one-group figures are from two virtual machines on shared hosts, each with 32 cores and one disk for all three nodes. Each
node has four cores and a `memory-budget` of 4 GiB, and the generator has the other twenty cores.

## Cost of a message

0.2.0 uses less node CPU time than 0.1.0, and has a higher latency. **At high rates it stalls for a reason that is not yet known.** The table has the runs of one
series with less than 2% steal time. The disk's sustained rate was not measured; on such machines it is often about 500 MiB/s.
[The journal](runs-0.2.md) has every run, including much worse ones with more steal time.

```sh
benchmarks/run flash-sale OPTIONS --warm-up=24s --duration=10s --drain-timeout=2s
```

| Options | Version | Seconds | Node CPU, µs/message | Acknowledgement p50 / p99, ms | Disk, MiB/s | Within limits |
|---|---|---|---|---|---|---|
| `--rate=29200` | 0.1.0 | 10, three runs | 133 | 2.1 / 7 to 25 | 240 | Two of three |
| | 0.2.0 | 10 | 51 | 8.2 / 19 | 207 | Yes |
| | 0.2.0, after a 60 s warm-up | 90 | 39 | 8.8 / 15 | 113 | Yes |
| `--rate=130000` | 0.2.0 | 60 | 20 | 11 / 428 | 470 | No |
| `--rate=200000` | 0.2.0 | 60 | 20 | Saturated at 161,000/s | 570 | No |
| `--body-size=256B --rate=300000` | 0.1.0 | 10, two runs | 13 and 16 | 19 / 58 and 5.7 / 17 | 620 | One of two |
| | 0.2.0 | 10 | 12 | 14 / 272 | 384 | No |
| `--body-size=256B --rate=400000` | 0.2.0 | 60 | 9.1 | 9.5 / 1,236 | 504 | No |
| `--body-size=256B --rate=500000` | 0.2.0 | 300 | 8.5 | Saturated at 448,000/s | 518 | No |

See [overload](../docs/operators/limits.md#overload) for the behavior beyond peak.

## One group

Three writers of 1 MiB with `fdatasync` reach 2.0 GB/s on this disk, and 3.7 GB/s from huge pages. `plain` at 500,000/s uses 43% of the former.

| Case | Result |
|---|---|
| `flash-sale --rate=200000`, 5 min | Acknowledgement p50 2.6 ms, worst window's p99 9.5 ms. **Outside the limits:** one of 30 windows has a delivery p99 of 55 ms |
| `flash-sale --rate=175000`, 5 min | p50 2.3 ms. **Outside the limits:** three consecutive windows have a p99 of 46 to 159 ms, and the others at most 18 ms |
| `plain --rate=500000 --queues=30000`, 5 min | Within limits: p50 2.5 ms, worst p99 15 ms |
| `one-sender` | p50 0.62 ms, p99 0.95 ms |
| `check-back-storm`, cut to 40 s | Within limits; 3,686 transactions resolved 46 ms after the producers return |
| `timer-burst --preload-time=60s --duration=40s` | Within limits; 3 of 60 million timers handled at most 2.7 s late; 3.1 GiB resident |
| `kill-leader --rate=200000` | Sends and deliveries resume within 523 ms in three kills; no send fails |
| `crash-restart --rate=200000` | Sends resume within 2.3 s in three crashes of all nodes, and nothing is lost. **Deliveries do not catch up under that load, and timers are up to 39 s late** |
| Restart with 57 million pending timers | First acknowledgement after 3.1 s |
| `reconnect` | Live traffic's worst p99 is 14 ms while 10,000 clients reconnect |
| `many-queues` | 300,000 queues: within limits at 29,200/s; 1.6 GiB resident |
| `open-transactions` | 1,048,615 resolved in 4.4 s, with a delivery p99 of up to 323 ms meanwhile; 2.0 GiB |
| `benchmarks/command-line`, beside builds | At 30,000 queues, `produce` takes 958,000 lines/s and `consume` 638,000; creating them takes 0.7 s |

![Latency through a timer burst](../docs/images/timer-burst.svg)

![Latency through a check-back storm](../docs/images/check-back-storm.svg)

![Latency through three leader kills at 200,000 messages/s](../docs/images/failover.svg)

## Beside RocketMQ and Kafka

On the second machine, through the same generator, for 10 to 30 s each. RocketMQ syncs only its master and Kafka syncs nothing;
[peers.md](../docs/contributors/benchmarks.md#rocketmq-and-kafka) has the commands, and [the journal](peers.md#side-by-side) every run.

| Measure | Pomelo, 30,000 queues | RocketMQ | Kafka, at most 64 partitions | Against the better peer |
|---|---|---|---|---|
| `flash-sale` within limits | 130,000/s, three of three runs | 8,000/s on 2,400 queues; 11,000/s fails | | 16× |
| `plain`, 512 B, within limits | 500,000/s | 40,000/s | 300,000/s | 1.7× |
| Saturation, 512 B | 791,000/s; 987,000/s on 64 queues | | 756,000/s; 487,000/s with fsync | 1.05× |
| Saturation, 128 B | 1,296,000/s; 1,600,000/s on 64 queues | | 1,436,000/s | 0.9× |
| `one-sender` on few queues, p50 | 1.03 ms | 1.73 ms | | 1.7× |

Saturation at 512 B uses 59% of that disk's 2.3 GB/s. The replica thread's cache misses limit it. In short runs at 200,000/s, while
its host was contended, that machine fell seconds behind and sends timed out. The commit tagged `baseline` misses the limits at
130,000/s in three of three runs ([journal](baseline.md)).

## Other inputs

Three nodes and the generator share one 8-core machine. All but the last three rows are closed loops of `plain`.

| Case | Result |
|---|---|
| `body-sizes`: 64 B, 512 B, 4 KiB, 64 KiB, 4 MiB | 352,000; 350,000; 99,000; 8,000; 95 messages/s |
| `body-sizes`: 1 MiB | **36/s in one run**, 438/s in the next |
| `consumer-groups`: 4, 16, 70 | 142,000; 64,000; 17,000 messages/s, each delivered to every group |
| `hot-key`; `failing-handlers` | 427,000/s; 228,000/s |
| `connections`: 1,000; 10,000 | 36,000/s; **sends time out** |
| `overload` | Goodput is 95% of saturation |
| `idle-queues` | p99 7 ms |
| `pause-leader`, `isolate-leader`, at 10,000/s | Sends and deliveries resume within 1.4 s |

## Many groups

Each node has its own virtual machine with 4 AMD EPYC cores, 16 GiB and an 8 GiB data disk, and default settings without TLS. There is
one 8-core [generator](../docs/contributors/benchmarks.md#several-generators) machine for each group. The network is tunnelled: a round trip takes at least 2 ms, and the
tunnels use about as much of a machine's CPU as the node does. Machines differ in speed by up to a factor of two.

```sh
export POMELO_JVM_OPTIONS="-Xms6g -Xmx6g -XX:-UseZGC -XX:+UseG1GC -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=10"
shard="--server HOST:7400 --shard I/24 --start-at MS --clients 3 --members 1"
bin/pomelo bench run benchmarks/workloads/three-failures.yaml $shard
bin/pomelo bench run flash-sale --body-size 256B --saturate --duration 30s $shard
```

### All failures at once on 24 groups

700,800 messages/s of 256 B, with 42,000 transactions/s, on 720,000 queues beside 60 million pending timers. The page cache is dropped
at 0 s. **The rate and all promises held, with no failed send in 103 million. The latency limit, a p99 of 40 ms, was missed in every window.**

| Seconds | Event | Messages/s | Acknowledgement p50, ms | p99, ms | Delivery p99, ms |
|---|---|---|---|---|---|
| 0 to 30 | None | 701,000 | 30 | 76 | 85 |
| 30 to 50 | The transactional producers are down | 659,000 | 24 | 60 | 66 |
| 50 to 60 | SIGKILL of all 24 leaders, which stay down | 659,000 | 30 | 557 | 553 |
| 60 to 70 | The producers return, and 3 million timers fall due in one second | 701,000 | 34 | 692 | 537 |
| 70 to 120 | Two nodes in each group | 701,000 | 31 | 112 | 114 |

Latencies are those of the worst 10 s window. The slowest acknowledgement took 983 ms in the failover window and 2.5 s in the next.
The burst was handled at most 1.2 s late, and 4,072 open transactions were resolved 2.3 s after the return. The check for early timers
allowed for 85 ms of measured clock offset. The machines' CPU use, measured by their hosts before the faults, had a median of 76%
and a maximum of 92%. The likely cause of the latency is the tunnels' cost per packet: see [the journal](many-groups.md).

### Saturation

![Messages per second at 1, 3, 12 and 24 groups](../docs/images/throughput-by-groups.svg)

| Groups | Messages/s in each run, thousands | Mean per group | Against 1 group | Against 3 groups |
|---|---|---|---|---|
| 1 | 85; 86; 68 | 80,000 | 100% | 65% |
| 3 | 367; 384; 347 | 122,000 | 153% | 100% |
| 12 | 1,361; 1,435 | 116,000 | 146% | 95% |
| 24 | 2,080; 2,289; 1,598 | 83,000 | 104% | 68% |
| 24, with 1 KiB bodies | 964 | 40,000 | | |

The plot shows the first run of each size. These are closed loops, outside the latency limits: at 24 groups the acknowledgement p99 was
163 to 627 ms. One group has only one generator, which understates it, so three groups are the fairer base. In the fastest run the
median machine used 80% of its CPU, and the five busiest, all generators, 98 to 99%. With 1 KiB bodies, nodes were the busiest, at 97%.

No send failed. In each one-group run, the saturated consumers received 89 to 261 timers more than 5 s late, by up to 12 s. The
larger clusters had no violation.

### 333 groups

999 nodes share the same 72 machines, with `--memory-budget 768MiB --disk-budget 448MiB --thread-count 1`.

| Measure | Result |
|---|---|
| First process start until `cluster health` passes | 47 s; the median machine starts its 14 nodes in 8.5 s |
| Leaders on a machine | 4 or 5 |
| [`many-groups.yaml`](../benchmarks/workloads/many-groups.yaml) from 4 generators: 9,990 messages/s on 333,000 queues | No failed send and no violation; acknowledgement p50 15 ms, p99 111 ms |
| During that run, the machine with the controller's leader and 13 other nodes is cut off and loses power | Slowest acknowledgement 3.1 s, latest timer 1.8 s |
| Creating 294 topics of 100 queues per group, one after another | 19 s |
| One more such topic, five times | The call takes 21 to 32 ms, and all 999 nodes have it after 169 to 326 ms |
| The idle node that leads the controller, a minute after its start | 17% of a core and 211 MiB; its neighbors use 3 to 7% and about 170 MiB |
| A client that produces to and consumes one such topic, at 10 million queues in the cluster | 28 MiB of heap, 11 threads with the JDK's, and about 1,000 connections |

On the 32-core machine, `cluster start --groups 24` returns in 7.3 s. A minute later, an idle node has 113 to 135 MiB resident and
uses 1.7% of a core, of which 0.3 points are the JIT compiler's.

## Thirty minutes

[`soak.yaml`](../benchmarks/workloads/soak.yaml) is `flash-sale` at 29,200 messages/s with 512 B bodies and real 30-minute timers. It ran
for 35 minutes on one group of the [separate machines](#many-groups), from two generators with `--clients 25 --members 2`. Pending timers
grow to 3 million, so the log is compacted throughout. The table has the highest sample of any node.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 |
|---|---|---|---|---|---|---|---|
| Resident memory, MiB | 2,090 | 2,092 | 2,093 | 2,094 | 2,094 | 2,115 | 2,121 |
| Descriptors | 139 | 140 | 140 | 140 | 139 | 140 | 106 |
| Disk, MiB | 5,031 | 4,933 | 4,938 | 4,907 | 4,925 | 4,977 | 4,847 |

One generator's machine was lost in minute 29, together with its report, so the last column is at half the send rate. The other checked
31 million messages and 1.3 million timer deliveries, with no failed send and no violation. The clocks, which have no time service,
drifted apart by up to 167 ms, and the check for early timers allowed for that. The latest timer was 77 ms late on the generator's
clock. The acknowledgement p99 was 42 ms, which is outside the limits.

## Goodput and lateness against load

*Goodput* is the rate of acknowledged sends. The plots show three runs of `NODE_CPUS=1 DISK_MIB_PER_S=120 benchmarks/run load-sweep` at 50% to 300% of each machine's measured saturation.
The three 8-core virtual machines shared their hosts, and machines 2 and 3 were short of CPU. No promise was violated, and no timer was more than 439 ms late.

![Goodput against offered load](../docs/images/goodput-by-load.svg)

![Highest timer lateness against offered load](../docs/images/timer-lateness-by-load.svg)

## Cost of monitoring and TLS

`OBSERVE=1 benchmarks/run CASE` runs a case while every node is scraped each 5 s, and one node serves all self-refreshing console pages at
once. In nine alternating 30 s runs of `flash-sale --body-size=256B --rate=50000` on 8-core machines, that raised the three nodes' mean CPU time
from 28.5 to 29.4 µs a message, or by 0.05 cores. The difference is smaller than the variation between runs, which had up to 34% steal time.

`CLUSTER_OPTIONS=--secure benchmarks/run CASE` measures a [case](../docs/contributors/benchmarks.md#cases) without faults over TLS.
In the same series as that, TLS raised the three nodes' mean CPU time a message by 11%.
[journal/security.md](security.md) has the design's alternatives.
