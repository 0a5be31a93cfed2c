# What a message costs the client and the generator

## Problem

With paced commits, `flash-sale` at 29,200 messages/s still cost the leader's network threads 10 µs a message, the client's event loops
30 µs, and the generator's virtual threads and pacer 49 µs.

All runs below have three nodes and the generator on the loopback of one 8-core virtual machine:
`benchmarks/run flash-sale --rate=29200 --warm-up=22s --duration=10s`, unless noted. CPU is in µs a message, from each thread's
`schedstat`. The same build varies by 15% between runs, and more with steal time, which is noted above 1%. Figures are in run order.

## One batch per round trip

Each of the 50 producers sends once in 1.7 ms and could have four partial batches in flight, so most requests held one message.

| Option | Outcome |
|---|---|
| Always one partial batch in flight | Not built again: it doubles the latency on a long link, and splits closed-loop senders into two alternating halves |
| Switch by the producer's own rate | Not built: a producer cannot tell a closed loop from an open one |
| The leader reports its commit interval, and the producer waits only then | Chosen. The leader has already established by trial that waiting costs no throughput |

The wait ends with the previous response, or after 1.5 intervals. A timer enforces that only if the last round trip was longer, because a
timer is a wake-up. A send can therefore wait out one unexpectedly slow round trip.

| | Before | After |
|---|---|---|
| The leader's network threads | 10.1, 9.7 | 7.7, 6.6, 7.1, 7.0 |
| The client's event loops | 30.6, 29.8 | 22.8, 18.5, 20.4, 20.2 |
| TCP segments a message | 1.91, 1.97 | 1.74, 1.26, 1.26, 1.23 |
| Acknowledgement p50, ms | 6.1, 6.0 | 8.3, 7.3, 7.4, 7.6 |
| p99, ms | 29.6, 27.0 | 34.8, 28.8, 31.4, 29.1 |
| 32 closed-loop senders, sends/s | 16,388; 14,596; 15,201 (1.6% steal) | 13,729; 16,159; 15,804; 15,016 (3.5%); 15,943 (1.3%) |
| One sender, sends/s | 657, 551, 595 | 984, 833, 711, 774 |
| `plain --saturate`, 128 B, messages/s | 448,000 (6.9% steal); 550,000 | 495,000 (1.2%); 594,000 |

The last three rows are runs of 6 to 8 s. They omit three runs of the old version with 10 to 28% steal time (2,880 and 9,536 for 32 senders,
111 for one). A single sender never has a batch in flight when it sends, so its difference is not this change's gain.

The cost is 1.4 ms at the median and about 2 ms at p99, which neither version kept under 20 ms here. A first run of the old version on each
machine, under a profiler and with 2.7% steal time, had p99s of 60 and 49 ms. A fleet of light producers gains nothing, since each
rarely has two sends in one interval.

## Metadata

| Option | Outcome |
|---|---|
| The broker sends only the topics that the client names | Built later for large clusters ([request-path.md](request-path.md)). At first it was not, because the first send to each topic would cost a round trip and a request on the replica thread, and a version would no longer identify the content |
| Clients of one process share a copy | Not built: it helps the generator, and not a fleet of processes |
| Keep all topics in their wire form, and decode each at its first use | Chosen |

The decoded topics are also the only ones that can have unresolved sends, so a producer compares only those after a change. A client that
lists all topics decodes and keeps them all.

A temporary program held 200 copies of 7,500 topics and used ten topics of each, on a busy machine; three rounds:

| For each client | Before | After |
|---|---|---|
| Heap, KB | 2,468; 2,239; 2,169 | 527 |
| Applying one change, on the event loop, µs | 318, 287, 315 | 363, 204, 155 |
| Finding the changed topics, on the caller's thread, µs | 290, 264, 247 | 15, 10, 8 |

Reading that code showed a misordering. A transaction of a moved key and an unmoved one waited with the old group, and a later send of
the unmoved key overtook it. `MovedTransactionTest` failed before the fix. Holding back all sends of the transaction's keys would put
earlier ones behind it when they are routed again, so a send now has a call index.

## Consumers

The profile had no large item. Of the event loops' time, dispatch took 27 to 30%, mostly cache misses; all socket reads 10%; and the poll
7%, of which 4 points were progress commits. Paced commits already limit a stream to one frame, and so about one wake-up, in 4 ms.

Copying the grant's fields into `OwnedQueue`, and skipping the empty blocks of an `OffsetSet`, took progress commits from 181 profile
samples to 146, while untouched code rose by 7% (one run each). Dispatch went from 1,639 to 1,700, which is within the noise. The whole
gain is under 0.5 µs a message. Polling all consumers of an event loop at the same instant would save wake-ups, and was not built,
because their progress commits would then delay deliveries together.

## The generator

The workload demands synchronous callers, so each step keeps its virtual thread. The wake-ups around those threads were the avoidable part.

| Change, by itself | Measured in | Before | After |
|---|---|---|---|
| Ticks of 0.5 ms from 10,000 messages/s, not 40,000 | The pacer | 9.6, 9.2, 9.7, 9.4 | 4.5 (1.6% steal), 3.9, 3.8 |
| Carriers limited to twice the busy ones | Virtual threads | 35.4, 36.1 | 22.4, 23.3, 27.6 |
| The same at 80,000/s of 256 B | Virtual threads | 18.5, 22.2 (2.9% steal) | 16.9, 22.9 (17% steal) |
| A key remembers its queue's offset set | Profile samples of that lookup | 229 | 43 |

With the producer's change, the generator's process went from 83 and 86 µs a message to 50, 54 and 60: a third less, and not the half that
was sought. Two runs with the limit under a profiler cost 72 and 78, against 90 before. What remains is spread over cache misses, thread
starts and the 24,000 handler sleeps a second.

- **A fixed limit of two carriers** gained as much, but would make the generator the bottleneck of a timer burst or a replay.
- **The limit in a closed loop** gave 32 senders 11,440 and 14,908/s against 13,619 and 16,282, with more steal time. It is now off there.
- **Handler sleeps rounded up to a common tick** gained nothing (36.8 against 35.6).
- **Ticks of 1 ms, compact object headers and untracked virtual threads** showed no gain, mostly in runs with high steal time.
- **Huge pages** do nothing for ZGC unless the kernel enables them for shared memory, which these machines do not.
- **G1 with huge pages** cost the same (52, 65, 66 and 52), but had p99s of 18, 27 (7% steal), 22 and 21 ms, against 28 to 37 with ZGC.
  With ZGC, the p99 of each second is about 40 ms from roughly the 18th to the 26th second of load, and mostly 13 to 22 ms after that. The
  runs above all include half of that period. It does not coincide with ZGC's cycles, and its cause is unknown. G1's pauses count as
  latency at higher rates ([hot-path.md](hot-path.md)), so the generator stays on ZGC.
