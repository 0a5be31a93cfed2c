# Batching by the round trip

**Problem.** Since [a node paces only during its own shortage](pacing-on-shortage.md), `check-back-storm` missed its limit of 20 ms by up to 29 times, and its clients sent 5.6 times the
packets of 0.3.0. On 24 groups, a generator's connections carried about 56,000 segments a second for 29,200 messages: 23,500 for sends, 19,700 for deliveries and 10,300 for transactions.

**Invariant.** Batching changes only when a request or a frame leaves. A send never waits while its session has nothing in flight.

Figures are from an idle 32-core machine with three 4-core nodes and at most 0.4% steal time, against 5a34a40c. The runs were interleaved in two series, and every run is listed. None had a failed send or a violation.

## The storm's slow windows were the generator's

The guess was that unpaced responses overload the clients' event loops. Fewer packets lowered their CPU time, but did not remove the slow windows.

| `check-back-storm` | Worst window's p99 of plain sends, ms | Their p50 | Segments a message | Nodes, µs a message | Client event loops |
|---|---|---|---|---|---|
| Before | 316; 583 | 2.67; 2.57 | 2.15; 2.25 | 67; 66 | 41; 44 |
| Two batches in a round trip | 259; 189 | 2.72; 2.62 | 1.69; 1.74 | 62; 64 | 36; 38 |
| 1.3 batches | 1,098 | 2.79 | 1.52 | 61 | 32 |
| One batch | 8 | 2.85 | 1.44 | 60 | 30 |
| One batch, released at the peak (kept) | 255 | 2.74 | 1.54 | 61 | 33 |
| **The same, and four carriers in the generator instead of two** | **8; 10; 29** | 2.77; 2.87; 3.00 | 1.51; 1.46; 1.44 | 62; 61; 64 | 34; 34; 34 |

In the slow windows that were attributed, nearly all of the latency preceded the client call. The callers' two carriers went from 1.1 to 1.5 cores, which fits one of them being saturated, while the event loops stayed level.
The generator had sized its carriers by messages, although a transaction blocks three times. It now counts calls, which changes neither the workload nor its limits. The old broker was not run with the new generator.

What slows a carrier is not established. Slow seconds recur at the start of the measurement and at the producers' return, where the generator's JVM deoptimizes, up to 2,500 suspended callers at once.
Others have no such cause. The remaining miss was one second, again with a late generator.

## When a partial batch waits

| Rule | Outcome |
|---|---|
| Only while the leader paces, and otherwise up to four batches and two requests of decisions in flight | Before. The leader sees neither a client's shortage nor its network's |
| Always one batch in flight | Not built. At 1.5 sends in a round trip, the estimated wait would take the median of `flash-sale` above 3 ms. With 1.3 batches in a round trip it was 2.80 ms, against 2.43 ms with two, for the same CPU time |
| A minimum time between batches | Not built. The client's timers have a resolution of 1 ms, and each is a wake-up |
| The leader reports an interval that grows with its connections | Built and removed unmeasured. It depends on the leader's signals again |
| **From three sends in flight, wait for as many as a round trip has** | Kept. It needs no clock, and any shortage lengthens the round trip and so the batches |

Such a rule would split callers that wait for their responses into two alternating halves. The batch therefore also leaves when the incomplete sends reach their recent peak, because no further caller may exist.
A perfectly regular sender looks the same, and is not batched. Callers that work between their sends seldom reach the peak, and lose up to half a round trip; stock RocketMQ senders are such callers, and were not measured.

The wait ends after 8 ms. On a congested path it may last 1.5 times the round trip's excess over the shortest one, up to 25 ms, so a distant leader does not lengthen it.

## Deliveries

A steady flow waits 250 µs for each stream, which limits a node to about 4,000 frames a second up to 48 streams. Reading the code also showed that one gap of 11 ms ended the pacing of a flow for a second.
On a network with a p99 of 50 ms, such gaps are common. It now takes two within a few rounds.

## Gains and costs

The changes to sends and deliveries were measured together. In `flash-sale` at 29,200/s, producers are below the threshold, so those rows mostly show the deliveries. Runs of `tuning` measure 8 to 10 s.

| Load | | Acknowledgement p50, ms | Delivery p50 | Segments a message | Nodes, µs | Generator, µs |
|---|---|---|---|---|---|---|
| 29,200/s | Before | 2.81; 2.62; 2.68 | 2.9; 2.6; 2.7 | 3.3; 3.5; 3.4 | 112; 111; 116 | 112; 110; 118 |
| | Two batches; kept | 2.43; 2.58 | **3.9; 4.1** | 2.9; 2.9 | 99; 101 | 83; 89 |
| A fleet at 29,200/s | Before, with a p99 of 74 ms | 4.58 | 5.6 | 8.2 | 176 | 247 |
| | Kept, with a p99 of 21 ms | 3.50 | **11.9** | 4.4 | 142 | 156 |
| 130,000/s | Before, with a p99 of 219 ms | 4.56 | 5.5 | 1.02 | 32 | 45 |
| | Two batches, with a p99 of 55 ms and slower syncs | **5.37** | 8.0 | 0.55 | 27 | 38 |

32 callers of one client reached 13,022, 9,468 and 11,078 sends/s before, and 15,913 and 14,062 after. A client with one caller never has a batch in flight when it sends, and was not run.

## What stands in the way

- **CPU time at 29,200/s** is 100 µs against a target of 30. A median below 3 ms needs about 1,100 commits a second and a request for nearly every message. With 180 commits, 0.3.0 took 49 µs and 9 ms.
- **A fleet at 130,000/s** was not run. Each of its clients has about one send in a round trip, so it gains only on deliveries, and [its requests](request-path.md#what-limits-a-fleet) remain the limit.
- **Replication** is unchanged. `PacingInterval` falls to 1.5 ms once its latency budget is spent, which is when packets are short. One entry for each round trip was not tried.
- Each decision still wakes the client's event loop, and each of a client's consumer groups has its own stream.
- The test machine's kernel has no `netem`, so long round trips were tested only on virtual time, in `ProducerPacingTest`.
