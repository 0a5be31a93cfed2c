# Every interface beside RocketMQ and Kafka, in 0.4.0

Only the native client had been timed since the stock sends got their [second commit](send-attempts.md). The goal is that a stock client reaches twice its rate on RocketMQ.

## Runs

`benchmarks/interfaces INTERFACE WORKLOAD --warm-up=W --duration=8s --drain-timeout=2s`, on an otherwise idle virtual machine with 32 AMD EPYC cores, one disk, and at most 1.7% stolen time.
Each broker has four cores, and the generator has 20. Every row is **one run of 8 s on a new cluster**, in the order of its number. RocketMQ is 5.5.1 and Kafka 4.4.0; neither waits for an fsync on a majority.
All but the fleet's are closed loops, so they show saturation, and not a rate within limits. Latencies are in milliseconds, and CPU times in microseconds a message.

### `plain --saturate`: pipelined sends of 512 B, one consumer group

Remoting clients have `--route-refresh=10m`, and no batching.

| Run | Interface | W, s | Messages/s | Acknowledgement p50 / p99 | CPU of the brokers / generator | Disk, MiB/s | Violations |
|---|---|---|---|---|---|---|---|
| 3 | `native` | 8 | 222,099 | 256 / 376 | 7.6 / 8.2 | 422 | 0 |
| 9 | `tls` | 8 | 773,292 | 50 / 308 | 9.1 / 10.5 | 1,571 | 0 |
| 10 | `spring` | 8 | 489,910 | 54 / 378 | 6.1 / 9.1 | 842 | 0 |
| 8 | `kafka` | 12 | 728,204 | 60 / 128 | 12.2 / 10.2 | 1,090 | 0 |
| 1 | `remoting` | 15 | 113,544 | 64 / 165 | 32.0 / 42.5 | 270 | 0 |
| 11 | `remoting`, before [the two changes](#the-cost-of-a-remoting-send) | 15 | 98,114 | 76 / 185 | 36.4 / 45.1 | 238 | 0 |
| 2 | `rocketmq` | 15 | 39,103 | 203 / 312 | 126 / 137 | 102 | 58 reordered |

Runs 3, 9 and 10 do not rank their interfaces. The nodes of run 3 used 1.7 of 12 cores, so they were waiting, presumably for the disk; its rate was not measured alone.
By CPU time, TLS cost the nodes a fifth more, although at another rate.

### `grpc-orders.yaml --saturate`: the mix of `flash-sale` with 1 KiB bodies, 2,000 callers and four consumer groups

Remoting clients have `--queues=128 --consumer-threads=128 --route-refresh=10m`, because an orderly consumer runs the 2 ms handler serially in each queue.

| Run | Interface | W, s | Messages/s | Acknowledgement p50 / p99 | Delivery p99 | CPU of the brokers / generator | Violations |
|---|---|---|---|---|---|---|---|
| 12 | `native` | 12 | 128,893 | 4.1 / 11.7 | 13.7 | 27.8 / 45.5 | 0 |
| 13 | `spring` | 12 | 126,166 | 4.7 / 11.0 | 13.0 | 31.3 / 85.9 | 0 |
| 4 | `remoting` | 20 | 46,987 | 11.4 / 26.4 | 32.3 | 109 / 372 | 0 |
| 5 | `rocketmq` | 20 | 17,337 | 37.2 / 70.5 | 87.6 | 266 / 645 | 229 reordered |
| 6 | `grpc` | 30 | 10,363 | 29.3 / 69.8 | 6,189 | 557 / 1,149 | 0 |
| 7 | `rocketmq-grpc` | 30 | 4,884 | 45.7 / 138 | 8,184 | 632 / 1,474 | 4,829 reordered, 629 late timers |

Runs 12 and 13 wrote 492 and 461 MiB/s, which is where [other runs](runs-0.4.md) met the disk's limit. Spring has an in-memory H2 database in the generator's process, which a real application's is not.

### A fleet

Run 14, `fleet flash-sale --rate=130000` with 22 s of warm-up, **missed T17**: 129,047/s, an acknowledgement p50 of 4,682 ms, and 349,289 failed sends, with no violation.
The leader used 3.5 of its 4 cores: 15.2 µs a message in its network threads, against 3.8 in run 12, and 7.1 in its replica thread, which is 92% of a core. It wrote 479 MiB/s, so the disk may be a limit too.

## Pipelined sends were reordered

The first profile of `remoting plain` had 7,665 reordered messages of 898,921, on four busy cores. 0.2.0 had none.

Eight producers of one process share a client id. When two send one key, the later can be stored first; the earlier is then refused as overtaken, and stored after a probe. In 0.4.0 that refusal
fails no other send, so the key's next send on the same connection passed it. Synchronous sends were not affected, which is why no test saw it.

| Option | Result |
|---|---|
| Fail the key's later sends in the session, as 0.3.0 did | Drains the node's one producer session at each refusal, and these are frequent without a margin |
| One send of a key in flight for each connection | One message a commit for each key or queue |
| Predict the refusal in the node | Misses an overtaking send through another node |
| A send inherits the born time of its unanswered predecessor | Needs no state, but refuses nearly every send when two connections keep one queue busy |
| The node marks a send that has an unanswered predecessor, and apply refuses it if that one was refused | Chosen, and the only one built. It costs an id in the checkpoint while a refusal is outstanding |

`SendPipelines` also holds the sends that arrive between the refusal and the probe's answer. Runs 1, 4 and 11 have the fix. Its cost was not measured, since a run without it fails.
A pipelined send that a split reroutes to another group during that probe can still pass its predecessor; that is by reading, and P2 does not cover asynchronous sends.

## The cost of a Remoting send

One thread serves a node's stock clients, and all producers send to the leader. It was 97% busy in run 1. Its profile, at 26,000/s on busy cores:

| Share of the thread | Work | Change |
|---|---|---|
| 38% | Completing a send, through about 14 dependent futures and two streams | Half of the stages are gone for a single message whose topic is known |
| 11% | Converting it, with a SHA-256 of the same sender for each message | Recent hashes and formatted addresses are kept |
| 6% | Decoding the header | Strings of one character are shared |
| 9% | System calls | None |

Together the changes took that thread from 9.85 to 8.56 µs a message, and the rate from 98,114 to 113,544/s. Those are single runs, ten minutes apart. **Neither change was timed alone.**

## Where the time goes, and what stands in the way

| Interface | Limit | Evidence |
|---|---|---|
| Remoting, `plain` | The leader's adapter thread | 0.97 cores, while the leader used 1.8 of 4 |
| Remoting, orders | That thread on all three nodes, and the generator | 0.87 to 0.92 cores; the stock clients used 17.5 of the generator's 20 |
| gRPC | That thread on all three nodes | 0.95 to 0.98 cores, while each node used 2 of 4. The consumers were 6 s behind |
| A fleet | The leader's cores | 3.5 of 4, mostly in the network threads |

gRPC is the worst gap, at a twelfth of the native rate. Its thread's profile at 1,000/s is flat: about 9% reads HTTP/2 headers, 14% writes frames, 5% parses requests, 9% starts sends, 7% acknowledges and 6% hands out messages.
No single change would gain a tenth. Half of each node is idle, so the next step is to run the HTTP/2 transport on other threads than the adapter's state. Probes, the count of resets and the
memory budgets rely on sharing that thread, and [recalls](send-attempts.md) rely on the probes. It was not tried, and neither was [the round trip for each message of a key](bugs/grpc-fifo-slow-on-one-key.md).

## Large bodies

On four busy cores, `remoting plain --body-size=16KiB` at 2,000/s and `grpc` at 200/s had no violation. The first refused 72 sends in its cold first 5 s. These runs time nothing.
The leader served all pulls in the first, because `PullBalancer` moves them to followers from 10,000 messages a second, whatever their size. Counting bytes too was not tried.

## Not measured

Large bodies; rates within limits; repeated runs; TLS with the orders; gRPC with `plain`; RocketMQ with batching, which [earlier](peers.md#rocketmq) reached 169,000/s; and the second commit alone, which runs 4 and 6 include for the messages that need it.
