# Running and tuning RocketMQ and Kafka

A ratio means little unless the peer runs the same workload under the same checker, at its best settings.
[docs/peers.md](../docs/peers.md) has the resulting commands.

All figures are single runs of 2 to 10 s a step on a 32-core virtual machine, with four pinned cores for
each broker and one shared disk. They locate the limits; a 5-minute run will pass at lower rates. "Busy"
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
