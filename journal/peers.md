# Running and tuning RocketMQ and Kafka

A ratio means little unless the peer runs the same workload under the same checker, at its best settings.
[docs/peers.md](../docs/contributors/benchmarks.md#rocketmq-and-kafka) has the resulting commands.

Except under [Side by side](#side-by-side), all figures are single runs of 2 to 10 s a step
on a 32-core virtual machine, with four pinned cores for each broker and one shared disk.
They locate the limits; a 5-minute run will pass at lower rates. "Busy"
marks runs beside other builds and tests (load average 20 to 50).

## Design

| Question | Options | Choice |
|---|---|---|
| RocketMQ breaks P2 in every run: a checked-back commit arrives after its order's later events, and four send threads reorder pipelined sends | Fail every run; turn off order checks; list the violations without counting them | The last. `--strict` counts them |
| `sendMessageInTransaction` takes no queue selector | A random queue; the method's two calls made by the driver | The two calls, so that an order stays in one queue |
| `send` with a selector copies the topic's queue list for each message | Use it; apply the stock hash selector to a cached list | The cached list. The requests are the same, and the copy would count against RocketMQ at thousands of queues |
| The stock allocation gives each topic's first queue to the same member | Static assignment; rotating the members by topic | Rotation, which keeps real rebalancing |
| Cluster lifetime | `start` and `stop` with pid files; one command around a child process | The child process, which inherits the network namespace and leaves nothing behind |

A cluster is ready after 13 to 15 s (RocketMQ) or 6 to 8 s (Kafka). RocketMQ then needs about 11 s for the
set-up of `flash-sale`, and 16 s for its clean-up.

## Kafka

`plain`, 512 B, 64 partitions, no fsync, stepped from 50,000/s to 200,000/s over 16 s:

| Broker settings | Acknowledgement p99 |
|---|---|
| ParallelGC, default tenuring | 50 ms |
| 2 network and 4 I/O threads (busy) | 49 ms |
| ZGC (busy) | 44 ms, and p50 24 ms instead of 10 ms |
| ParallelGC, tenuring threshold 1, and a 4 MiB compaction buffer | **15.5 ms**; 10 to 12 ms in each second at 200,000/s |

The collector's log showed the cause: 160 MiB survived every young collection, for 16 to 26 ms every 4 s.
The log cleaner's default buffer is 128 MiB. The two changes were measured only together. The brokers'
JIT compilation takes about 10 s at 100,000/s.

With those settings, and 16 MiB segments under size retention to bound the disk:

| Run | Result |
|---|---|
| 100,000/s, 200,000/s and 300,000/s | p99 39, 19 and 136 ms. The first and last are mostly schedule delay (33 and 123 ms), on a 4 GiB initial generator heap |
| Saturation, 512 B | 1,100,000/s, over only 5 s, which the page cache can absorb |
| Saturation, 128 B | 1,840,000/s, and still rising after 9 s of warm-up |

With fsync, 8 replica fetchers and 16 I/O threads:

| Run | Result |
|---|---|
| Saturation, 64 partitions, 128 B and 512 B | 60,000/s and 65,000/s |
| Saturation, 512 B, 2 clients, 512 KiB batches, 50 ms linger (busy) | 234,000/s on 64 partitions, 625,000/s on 6 |
| Saturation, 128 B, 6 partitions, 20 ms linger (busy, barely warm) | 437,000/s |
| 2,000/s | p99 18.7 ms, just within limits |
| One synchronous sender | p50 3.2 ms |

The first row would have understated Kafka several times. Each batch of each partition costs an fsync, so
fewer clients and partitions, which make batches larger, matter more than the body size.

## RocketMQ

`flash-sale` with 3 s timers, so that short steps include firings. The hottest topic has 16% of the
messages, and its 2 ms handler runs serially in each queue. That is 3.3 s of work a second at 12,000/s,
so 4 queues a topic is the calculated minimum.

| Settings | Acknowledgement p99 of single seconds |
|---|---|
| 8 queues, ParallelGC with default tenuring, 30 s route refresh | Mostly 6 to 21 ms from 6,000/s to 12,000/s, but 110 to 590 ms three times in 45 s |
| ZGC, 10 min route refresh, offsets committed with pulls (busy) | 11 to 51 ms at 8,000/s, 24 to 154 ms at 12,000/s, 49 to 110 ms at 16,000/s |
| The same with ParallelGC and tenuring threshold 1 (busy) | 21 to 70 ms at 12,000/s. The master pauses for 11 to 14 ms every 4 s |
| The same with 12 queues | Median about 15 ms at 8,000/s and 11,000/s, 25 ms at 14,000/s and 33 ms at 17,000/s; single seconds of 47 to 111 ms at every rate |

The collector was the first suspect for the long stalls, but no logged pause of the third run exceeded
25 ms. The generator was itself up to 249 ms late in the first run, and the cause was not isolated.

`plain`, 64 queues:

| Run | Result |
|---|---|
| 512 B, 5 ms batches, 15 ms pull interval | p99 10.4 ms at 40,000/s, 23.0 ms at 60,000/s and 20.5 ms at 80,000/s |
| Saturation, 512 B, 5 ms batches, window 1,024 (busy) | 169,000/s |
| Saturation, 512 B, 20 ms batches, window 4,096 | 218,000, 50,000 and 180,000 in three successive seconds |
| Saturation, 128 B, 20 ms batches, window 4,096 | 343,000/s |
| Saturation, 512 B, 16,000 queues, no batching (busy) | 21,000/s, with consumers 3 s behind |
| One synchronous sender | p50 1.3 ms, 638/s |
| Master killed at 2,000/s, 500 ms route refresh (busy) | No acknowledgement for 25 s; errors included "in-sync replicas not enough" |
| All brokers killed and restarted (busy) | No acknowledgement for 22 s |

The checker found no lost message after either fault. `timer-burst` was not run. A `check-back-storm` at
4,000/s kept its plain sends' rate, but was stopped during its drain.

## Side by side

These are single runs on two instances of a second 32-core virtual machine (AMD EPYC), between the runs of
[baseline.md](baseline.md#the-tuned-code-against-the-baseline). Instance A (602d2da) had at most 3 s of steal
time in each cluster's lifetime. The host of instance B (314eca3) was contended: 73 s of steal time in
Kafka's 171 s, and 573 s in RocketMQ's 145 s. A miss on B may therefore understate the peer.

```sh
bin/peers cluster PEER --directory data -- bin/peers series 'PEER ARGUMENTS --drain-timeout 8s --ledger-directory data --report FILE'...
taskset -c 12-31 bin/pomelo bench run ARGUMENTS --drain-timeout 4s --ledger-directory data --report FILE
```

Pomelo's cluster was started as in baseline.md. "Seconds" gives `--warm-up` and `--duration`. Latencies are
in milliseconds, with one p99 for each 10 s window. No run had a counted violation, and only one had failed
sends. The brokers differ in [durability](../docs/contributors/benchmarks.md#durability-and-order).

| Write and fdatasync on A | 4 KiB p50 | 64 KiB p50 | 1 MiB throughput |
|---|---|---|---|
| Growing file | 244 µs | 270 µs | 1,154 MB/s |
| Prewritten file | 135 µs | 173 µs | 1,873 MB/s |
| Prewritten file, O_DIRECT | 120 µs | 147 µs | 2,280 MB/s |

CRC32C ran at 23.7 GB/s.

### `flash-sale`

RocketMQ ran `steps.yaml --queues 8 --route-refresh 10m --warm-up 30s --duration 120s` on A:

```yaml
extends: flash-sale
rate: 4000
rate-profile: [{at: 30s, factor: 1}, {at: 30100ms, factor: 2}, {at: 60s, factor: 2},
  {at: 60100ms, factor: 2.75}, {at: 90s, factor: 2.75}, {at: 90100ms, factor: 3.5}]
```

On B it had `--queues 12 --duration 50s`, `rate: 10000` and the profile
`[{at: 30s, factor: 0.95}, {at: 30100ms, factor: 1.1}]`. Steps favor RocketMQ slightly, because timers fire at
the previous step's rate for 20 s.

| Instance | Queues a topic | Offered/s | Acknowledgement p99 | Delivery p99 | Windows within the latency limits |
|---|---|---|---|---|---|
| A | 8 | 4,000 | 6.7, 6.3, 8.2 | 7.5, 6.8, 7.1 | All |
| A | 8 | 8,000 | 11.4, 16.6, 13.8 | 12.9, 18.5, 14.9 | All |
| A | 8 | 11,000 | 25.6, 29.4, 31.6 | 28.4, 31.4, 35.7 | None |
| A | 8 | 14,000 | 80.3, 77.9, 71.9 | 86.3, 90.2, 84.0 | None |
| B | 12 | 9,500 | 141, 46.6, 40.8 | 169, 52.6, 46.7 | None |
| B | 12 | 11,000 | 217, 352 | 281, 475 | None |

The runs listed 2,078 and 1,343 `REORDERED` messages. Pomelo passed 130,000/s on 30,000 queues three times on
A. That is 16 times RocketMQ's highest passing step, and 12 times its lowest failing one. The run on B had
too much steal time to show whether 12 queues are better than 8.

### `plain` within limits

The arguments are `plain --rate RATE` and the options below. RocketMQ listed 3 and 5 `REORDERED` messages.

| Instance | Broker | Offered/s | Options | Seconds | Acknowledgement p50 | p99 | Delivery p99 | Within limits |
|---|---|---|---|---|---|---|---|---|
| A | Pomelo | 500,000 | `--queues 30000` | 10, 20 | 5.2 | 14.8, 18.1 | 15.5, 19.7 | Yes |
| A | RocketMQ | 40,000 | `--batch-delay 5ms --pull-interval 15ms` | 20, 20 | 7.6 | 12.0, 14.4 | 24.9, 25.9 | Yes |
| A | RocketMQ | 60,000 | The same | 5, 20 | 9.8 | 36.5, 88.8 | 36.2, 61.7 | No |
| A | Kafka | 200,000 | | 20, 20 | 35.6 | 72.3, 66.3 | 72.8, 66.6 | No |
| A | Kafka | 300,000 | | 5, 20 | 51.0 | 832, 306 | 833, 306 | No; schedule delay p99 769 |
| A | Kafka | 500,000 | | 5, 20 | 39.2 | 91.2, 119 | 91.3, 118 | No |
| B | Kafka | 100,000 | | 25, 10 | 36.7 | 66.3 | 66.7 | No |
| B | Kafka | 50,000 | | 4, 10 | 7.2 | 17.4 | 17.9 | Yes |
| B | Kafka | 200,000 | `--clients 2` | 4, 10 | 7.6 | 16.1 | 16.2 | Yes |
| B | Kafka | 300,000 | `--clients 2 --queues 6` | 4, 10 | 5.8 | 12.2 | 12.3 | Yes |
| B | Kafka | 500,000 | The same | 4, 10 | 504 | 3,881 | 3,881 | No; 356,571/s and 593,204 failed sends |

The workload's 8 clients and 64 partitions would have understated Kafka sixfold. Its limit with the better
settings was not searched between 300,000/s and 500,000/s, nor on an uncontended host.

### Saturation

The arguments are `plain --saturate --body-size SIZE --queues COUNT`. Kafka with fsync has the broker and
producer settings of [docs/peers.md](../docs/contributors/benchmarks.md#rocketmq-and-kafka).

| Instance | Broker | Body | Queues | Seconds | Sustained/s |
|---|---|---|---|---|---|
| A | Pomelo | 128 B | 64 | 10, 10 | 1,600,308 |
| A | Pomelo | 128 B | 30,000 | 10, 10 | 1,296,372 |
| A | Kafka | 128 B | 64 | 10, 10 | 1,435,815 |
| B | Kafka, `--callers 200000 --producer linger.ms=20` | 128 B | 64 | 4, 10 | 1,221,161 |
| A | Pomelo | 512 B | 64 | 10, 10 | 987,423 |
| A | Pomelo | 512 B | 30,000 | 10, 10 | 790,747 |
| A | Kafka | 512 B | 64 | 10, 10 | 756,045 |
| B | Kafka | 512 B | 3,000 | 10, 10 | 10,194 |
| A | Kafka with fsync | 512 B | 64 | 20, 10 | 190,891 |
| A | Kafka with fsync | 512 B | 6 | 5, 10 | 486,962 |

At 128 B, Pomelo on 30,000 queues reaches 0.9 times Kafka's rate on 64 partitions; the target was 2 times.
30,000 queues cost Pomelo 19% and 20%; the target was at most 15%. Kafka's figure on 3,000 partitions may not
be a steady state: the partitions were new, and the warm-up was short.

### One synchronous sender

`benchmarks/workloads/synchronous.yaml --saturate --warm-up 10s --duration 10s`, on A:

| Broker | Sends/s | Acknowledgement p50 | p99 | Delivery p99 |
|---|---|---|---|---|
| Pomelo | 832 | 1.03 | 4.36 | 8.15 |
| RocketMQ | 641 | 1.73 | 3.59 | 3.26 |

### Shared clusters and omitted runs

A broker's `plain` runs on one instance shared a cluster, and a peer's also shared the generator's JVM, so
earlier runs warmed up later ones. Kafka with fsync and Pomelo's synchronous sender had new clusters;
RocketMQ's synchronous sender followed its `plain` runs.

RocketMQ's saturation, failover, restart and `timer-burst` were not run on this machine.
