# Beside RocketMQ and Kafka, on 907ad465

All runs had one otherwise idle 32-core AMD EPYC machine, with four cores for each broker, and took 26 minutes (14 core-hours). Each measured one window of 10 s.
Latencies are in milliseconds.

## The gRPC client

`benchmarks/grpc BROKER benchmarks/workloads/grpc-orders.yaml --duration 10s --drain-timeout 2s --warm-up W --rates R,...`. Each RocketMQ proxy shares its broker's cores,
and is untuned apart from epoll. Every message goes to four FIFO consumer groups. The rounds alternated; the first had 15 s of warm-up for each rate, and the others 45 s.

| Round | RocketMQ 5.5.1 with proxies | Pomelo |
|---|---|---|
| 1 | 1,100/s is within limits. 1,600/s and 2,300/s miss, with an acknowledgement p99 of 22.1 and 29.1 | 2,500 to 6,000/s are within limits. At 6,000/s, acknowledgement p99 18.4 and delivery p99 30.8 |
| 2 | 3,000/s misses: 38.5 and 6,967, with 4,291 violations | 6,000/s is within limits: 19.4 and 33.1 |
| 3 | 3,000/s misses: 31.4 and 56.4, with 1,267 violations | 6,000/s is within limits: 18.3 and 31.6 |

The types of RocketMQ's violations were not recorded. Pomelo was not run above 6,000/s there, and has little margin. On a machine with 5 to 23% steal, an earlier commit missed
the limits at 6,000/s, and kept up with 10,000/s outside them.

## The other comparisons

`TRIALS=2 MEASURED_SECONDS=10 benchmarks/compare-peers COMPARISON`, with `WARM_UP_SECONDS=15` except for `flash-sale`. Each row is a single run.

| Comparison | Broker | Offered, or saturated, messages/s | Acknowledgement p50 / p99 | Delivery p99 | Within limits |
|---|---|---|---|---|---|
| `flash-sale` | Pomelo | 300,000 | 6,607 / 7,184 | 7,180 | No; 1,463,700 failed sends |
| | Pomelo | 214,285 | 2,218 / 3,566 | 3,574 | No |
| | RocketMQ | 10,000 | 6.3 / 22.6 | 25.3 | No |
| | RocketMQ | 7,142 | 3.2 / 10.5 | 11.4 | Yes |
| `stock-client-64` | Pomelo | 120,000 | 1,363 / 1,666 | 1,648 | No |
| | Pomelo | 85,714 | 10.7 / 18.4 | 23.1 | Yes |
| | RocketMQ | 60,000 | 5,370 / 6,062 | 6,070 | No; 237,111 failed sends |
| | RocketMQ | 42,857 | 13.9 / 97.9 | 105 | No |
| `stock-client-30000` | Pomelo | 70,000 | 10.5 / 115 | 11,903 | No |
| | Pomelo | 50,000 | 9.2 / 109 | 6,865 | No |
| | RocketMQ | 30,000 | 17.9 / 165 | 3,897 | No |
| | RocketMQ | 21,428 | 6.4 / 107 | 312 | No |
| `saturation`, 128 B | Pomelo | 667,902 | 61.7 / 137 | 139 | |
| | Kafka | 1,364,579 | 33.9 / 54.0 | 54.2 | |

The first rate for Pomelo's `flash-sale` was a wrong guess, so two trials found no passing rate. At 214,285/s it acknowledged 241,694/s, so it was still working off its warm-up's backlog.
Its saturation is half of the 1,296,000/s that was measured earlier, while Kafka's is about the same. That is unexplained: the nodes used only 3.5 µs a message.
