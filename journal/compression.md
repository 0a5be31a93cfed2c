# Compression

## Problem

On separate machines the network is the limit: a `flash-sale` message crosses it seven times, and a node sends about 180 MB/s, while its
disk writes more than 1,500 MB/s. Real order events are JSON.

## Where to compress

| Option | Assessment |
|---|---|
| A producer's batch, stored compressed | Not built. A batch spans many queues, and indexes, timers and transactions address single records. Each delivery would decompress a whole batch for one record |
| Each record, stored compressed | Not built. It costs the nodes nothing and saves disk space too, but has about half the ratio (first row below). An application can do it to its own bodies |
| Each frame, on the wire (built) | Produce batches, entries and deliveries hold many records under load. Storage is unchanged, and each client decides for itself. Every hop pays the CPU cost again |

## Codec

`experiments/compression-ratios/run` prints the ratio and the compression speed for records with the generator's 1 KiB bodies. This is
one run on the 32-core machine, which was busy; the speed is per second of thread CPU time.

| Bodies | Records in a frame | LZ4, native | LZ4, pure Java | zstd level 1 |
|---|---|---|---|---|
| JSON | 1 | 1.66, 494 MB/s | 1.66, 215 MB/s | 2.07, 141 MB/s |
| JSON | 8 | 2.67, 823 MB/s | 2.66, 312 MB/s | 3.87, 328 MB/s |
| JSON | 64 | 3.10, 805 MB/s | 3.05, 311 MB/s | 4.79, 544 MB/s |
| Random | 1 | 1.01, 1,067 MB/s | 1.01, 303 MB/s | 0.99, 133 MB/s |
| Random | 8 | 1.02, 1,631 MB/s | 1.02, 318 MB/s | 1.02, 474 MB/s |
| Random | 64 | 1.02, 1,938 MB/s | 1.02, 565 MB/s | 1.03, 469 MB/s |

zstd compresses batches about 1.5 times better. Its library is native, so a client on a recent JVM would need `--enable-native-access` to
avoid a warning. LZ4 has a pure Java implementation for clients and a native one for nodes, with one format. zstd remains a candidate
between nodes only.

## Design

- **Incompressible data.** A frame is abandoned after the first 64 KiB block at which it has saved less than an eighth. Each
  failure doubles the number of frames that the connection then skips, up to 64.
- **Bounded memory.** LZ4 expands by up to 255 times, so one read of 2 MiB could allocate 500 MiB before backpressure applies. The format
  limits the ratio to 8, and a sender pads what compresses better. Frames count toward the node's budgets at their original size.
- **Replication.** Peer sockets belong to the replica thread, so compression runs there: about 1.3 ms for an entry of 1 MiB at the speed
  above. An entry is compressed once for both followers.

## Measurements

[trade-off-runs.md](trade-off-runs.md) has the commands and conditions of these short runs; the host slowed round 1.

| `flash-sale` at 100,000/s, `--body-kind=json` | Network bytes per message | Acknowledgement p50, ms | p99, ms | Cores, all nodes |
|---|---|---|---|---|
| No compression | 7,697; 7,806; 7,773 | 28.9, 3.3, 4.3 | 71.3, 12.7, 15.7 | 3.5, 4.7, 4.7 |
| LZ4 on all connections | 2,603; 2,843; 2,802 | 30.7, 5.0, 5.7 | 66.0, 17.9, 18.0 | 4.5, 5.2, 5.3 |

Random bodies ran only in the series at 200,000/s, whose latencies allow no comparison.

| Random bodies | Network bytes per message | Cores, all nodes |
|---|---|---|
| No compression | 7,546; 7,542; 7,562 | 5.2, 5.5, 5.1 |
| LZ4 on all connections | 7,572; 7,551; 7,552 | 5.2, 5.3, 5.0 |

With JSON, LZ4 removes 64% of the traffic, and costs about 1.5 ms at the median and 0.5 to 1 core. With random bodies it saves nothing and
has no measurable CPU cost. It is off by default, because it only adds latency where the network is not the limit.

On separate machines, in the [series with seven generators](delivery-source.md#measurements), it gains 54% with JSON:

| Messages/s | No compression | LZ4 on all connections |
|---|---|---|
| JSON | 89,600; 102,800; 98,500 | 119,600; 155,100; 173,200 |
| Random | 92,300; 94,800; 109,600 | 105,100; 99,400; 108,300 |

The nodes restarted to change `peer-compression`, so compressed JSON and uncompressed random bodies ran on JVMs with 10 s of warm-up.
