# The cost of one request

## Problem

A fleet of 1,000 producers sends about one message in each request, so the cost of a request decides its rate. At 200,000 messages/s, the
leader's two network threads and its replica thread were all about 90% busy.

All figures are **single runs of 4 to 9 s** on the loopback of a 32-core AMD EPYC virtual machine, with four cores for each node. CPU times are
µs for each message. Differences under 10% are within the noise. A fleet run is this command, with the rate and body size that are stated:

```sh
benchmarks/run tuning --clients=1000 --members=64 --warm-up=14s --duration=9s
```

## A fleet at 200,000/s of 256 B

| Variant | Leader: network | Replica | Client loops | TCP segments | Ack p50 / p99, ms | Steal, % |
|---|---|---|---|---|---|---|
| 1. Before the changes to the transport | 8.6 | 4.6 | 22.0 | 1.53 | 24.2 / 57 | 1.0 |
| 2. Shared buffers, early hand-offs and direct writes; under a profiler | 9.1 | 4.0 | 23.5 | 1.82 | 13.6 / 48 | 0.2 |
| 3. As 2, and a partial batch waits up to 12 ms for the previous response (shipped) | 8.1 | 3.9 | 20.5 | 1.48 | 13.4 / 44 | 1.6 |
| 4. As 3, on [io_uring with buffer rings](../experiments/io-uring-buffer-rings/README.md) | 8.6 | 3.9 | 19.6 | 1.27 | 14.3 / 37 | 2.3 |
| 5. As 2, with at least 8 ms between a producer's batches, and 8 producer loops instead of 4 | 8.2 | 3.6 | 25.0 | 1.33 | 19.0 / 47 | 8.9 |
| 6. As 5, with three network threads | 9.4 | 3.7 | 24.9 | 1.48 | 13.3 / 65 | 1.1 |

Variant 2 has three parts, which were not run separately. The profiles attribute them as follows.

- **Shared buffers.** A small request crossed cores as about a dozen objects, and each acknowledgement as a pooled buffer. `RequestInbox` and
  `ResponseOutbox` copy them into one buffer each way. Sending responses had been 13% of the replica thread.
- **Early hand-offs.** Requests go to the replica thread after 64 KiB, and acknowledgements to the network thread after 1 KiB, so the
  threads overlap. This is the likely cause of the lower median.
- **Direct writes.** Without TLS, an acknowledgement goes straight to the socket. Together with the buffers, this cut the network threads'
  share outside the kernel from 30% to 20%.

Variant 2 answered faster, so producers sent more and smaller requests, and the network threads gained nothing. `BatchPacer` made that worse:
the longer the round trip, the more batches it pipelined, and a second unanswered segment makes the kernel send a bare acknowledgement. The
leader now reports a longer interval when it has many producer connections, which gives variant 3 for 1,000.

io_uring took more CPU time for fewer segments. Its p99 was lower in this one run, but within the spread between the seconds of variant 3
(22 to 89 ms). epoll stays the default. Variants 5 and 6 were a constant in `BatchPacer` and one in `Budgets`, and were not kept.

## What limits a fleet

A request costs the leader's network threads 13 to 15 µs, and 80% of that is the kernel. Sending the acknowledgement is over half, because
on the loopback it includes the client's TCP receive path. The system call's entry is about 1%, which is why batched submission cannot help.
Two threads therefore serve about 140,000 requests/s at saturation, and 1,000 producers at 130,000 messages/s send nearly that many.
Halving the requests would need about 12 ms between a producer's batches, which leaves too little of the 20 ms limit.

| Option | Why it was not built |
|---|---|
| Followers accept producers, and forward their requests over one connection | It would divide this cost by three, and is the only option left with that potential. It adds two hops, and a follower's failure would then interrupt sends |
| A client's event loop polls once a millisecond | Wake-ups are a quarter of the loops' time at 29,200/s. But only a process with hundreds of clients would gain, which is the generator and not a real fleet |

## The client

These three changes were not run separately, and the generator changed at the same time, so only profile shares are known.

| Change | Evidence |
|---|---|
| A timeout check runs at its deadline, or after 500 ms. Three checks had run every 25 to 50 ms | 80 timers a second for each busy client became 9. They had been 7% of the loops' time |
| A batch is encoded behind space for its headers, and is its own frame on the first attempt | Saves an allocation, a reallocation and a copy for each request. Copies had been about 1% |
| While the leader paces, a transaction decision waits for the next request or response | Decisions were about a tenth of a fleet's requests |

## Sessions

Finding a session and moving it to the end of a `LinkedHashMap` took 11% of the leader's replica thread, and finding its sender 6%. `SessionIndex`
and a map of the latest senders remove the boxed keys and map nodes. They were not timed by themselves.

## Metadata

In a cluster of more than 512 topics, a client now [names its topics](../docs/formats/wire-metadata.md#partial-images), and gets an image of only
those. A smaller cluster still sends all, because the first send to each topic would otherwise cost a round trip. Deltas of a partial copy
were not built: an older node would ignore the selection, and add topics that the client could not keep current. An administrative client
and the RocketMQ adapter hold all topics. In `PartialMetadataTest`, a producer of two topics among 1,036 downloads under 4,000 bytes in 25 s.

## Breadth

Closed loops with a warm-up of 5 s and 4 s of measurement, before the fix below.

| `benchmarks/run` case | Messages/s |
|---|---|
| `body-sizes`, 128 B | 1,114,000 |
| `body-sizes`, 512 B; the same with TLS | 946,000; 860,000 |
| `body-sizes`, 4 MiB | 109 |
| `connections`, 1,000 | 109,800 |
| `connections`, 10,000 | 109,400, with **520 failed sends** |
| `benchmarks/command-line 2000000`: `produce` to 8 queues | 524,000 |

The failed sends had waited from the start of the load until it stopped. The first guess was that a listener's limit of 16
accepts in a round was too low, and raising that limit changed nothing in `AcceptQuotaTest`. Netty's epoll listener in fact accepts **one**
connection in a round, and a round over 5,000 busy connections takes tens of milliseconds. `AcceptQuota` adds one accept for every eight ready sockets.
With it, one run of 10,000 connections reached 108,000 messages/s without a failed send.

## Results

These `tuning` runs had a warm-up of 20 s and 9 s of measurement. They include the concurrent changes to commits, apply and delivery.

| Load | Ack p50 / p99, ms | Node CPU | Of that, the C2 compiler | Client loops | Steal, % | Within limits |
|---|---|---|---|---|---|---|
| 50 clients, 29,200/s | 8.7 / 15.1 | 48.7 | 8.1 | 21.0 | 0.4 | Yes |
| The same, with two read rounds for each commit instead of four | 9.5 / 14.9 | 42.9 | 10.1 | 17.7 | 0.0 | Yes |
| A fleet, 29,200/s | 9.2 / 28.2 | 100.6 | 7.9 | 71.8 | 16.3 | No |
| A fleet, 80,000/s | 8.8 / 19.3 | 41.2 | 2.3 | 39.5 | 0.3 | Yes |
| A fleet, 130,000/s | 11.3 / 35.8 | 34.8 | 1.9 | 31.9 | 1.5 | No |

- An earlier fleet run at 29,200/s, with 0.6% steal time and a profiler, cost 93.0 with 15.8 for the compiler, and had a p99 of 13.0 ms.
  A run of 50 clients with 11% steal time and a profiler cost 93.7. A fleet at 130,000/s with 6 ms between batches had a p99 of 56 ms.
- Two read rounds were not kept. The followers, which they do not affect, were cheaper by about as much in that run, and the median rose.
- No run shows that the nodes' total CPU time at 29,200/s has fallen below that of [0.2.0](runs-0.2.md).

| `one-sender`, sends/s in two alternating rounds of 4 s | 0.1.0 | Now |
|---|---|---|
| One sender | 749; 722 | 862; 696 |
| 32 senders | 19,128; 17,610 | 17,779; 20,392 |

The means are 6% and 4% higher, but the pairs range from -7% to +16%, so a loss of 5% is neither shown nor excluded.
