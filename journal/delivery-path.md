# The cost of a delivery

## Problem

At 300,000 messages/s of 256 B, delivery was 22% of a follower's replica thread, and waking the network threads another 4%. The
consumer library cost the generator about 10 µs for a message's four deliveries.

Figures are single runs of 8 to 10 s on a 32-core AMD EPYC virtual machine, with three 4-core nodes, a profiler and up to 10% steal time.
Two runs of one build differ by up to a fifth. The first run used `flash-sale`, and the later ones `tuning`, whose timers are shorter.

```sh
benchmarks/run tuning --body-size=256B --rate=300000
```

## Which thread does what

| Option | Outcome |
|---|---|
| Delivery threads own the streams and read the index | Not built. Index tails, grants and the tail cache would all become concurrent, and a grant's end would no longer stop a stream at once |
| Network threads own the cursors that keep up, and hand the others back | Not built. Each hand-over is a race with new records |
| The replica thread decides, and notes where each record is. The network thread allocates, fills and writes the frame | Chosen. The threads share only retained buffers whose bytes never change |

An earlier prototype of the last option had gained nothing, because it still visited a cursor for each delivery. That is a guess; here,
a queue whose cursors all keep up has a *route*, one word that names up to four streams, and its cursors are not touched.
Both changes were measured together.

| A follower | Before | After |
|---|---|---|
| Delivery's share of the replica thread's samples | 21%, 23% | 7%, 8% |
| Replica thread, µs a message | 2.6 | 1.9 |
| Network threads | 0.67 | 0.88 |

Index reads for cursors that catch up stay on the replica thread, in bounded turns. So does the copy of a fired timer's body, once for
all consumer groups, because a staging page is reused without a reference count.

## The consumer library

Its profile was almost all cache misses: about seven in a row to find a queue and its filter, as many on the handler thread, and five to
acknowledge. These changes were measured together, and the profile separates them in part.

| Change | Profile samples in | Before, µs a message | After |
|---|---|---|---|
| A queue holds what a message needs of its topic. A frame's queues are loaded in one loop, so the misses overlap. Tasks cross threads in arrays | The event loops | 5.1 | 3.2 |
| Workers read no queue or FIFO. One starts only if tasks would wait over 1 ms, or up to 5 ms among many blocking calls | The workers, outside the handler | 3.9 | 2.1 |
| A message is an array with decoded offsets, and a worker loads 16 at once | `getKey`, `getBody` and the other getters | 1.5 | 0.6 |

## Fewer frames

A frame costs the node and the consumer a system call and a wake-up each, and the consumer a worker too.

| Signal for waiting | Outcome |
|---|---|
| The number of streams | Kept, at 150 µs a stream and at most 18 ms; it was 100 µs and 12 ms. A fleet's follower spent 3.8 µs on its network threads at 29,200/s. There is no run of the old values on this machine |
| The leader's decision to pace its commits | Not built. Followers do not know it, and an append request has no room for an optional field |
| The rate alone | Not built. It would halve the rate of an application that sends a reply to each delivery |
| The rate, as long as records keep arriving during the wait | Chosen. Senders that wait for deliveries fall silent instead, which ends the pacing for a second |

`benchmarks/run tuning --rate=29200`, one run each. The first had 1.7% steal time and the second 0.1%; the leader, which this does not
affect, was 16% cheaper in the second.

| | Without | With |
|---|---|---|
| A follower's network threads, µs a message | 3.5, 3.6 | 2.0, 2.1 |
| The clients' event loops, producers included | 27.6 | 21.2 |
| Handler threads | 14.5 | 10.1 |
| Delivery p50 and p99 beyond the acknowledgement's, ms | 2.4, 2.9 | 6.4, 10.4 |

## One hot key

A key that receives more than its handler can take used to fill the prefetch budget. All other keys of the member, and their timers, then
moved at its pace. `HotKeyGuard` drops that key's backlog and refetches it, as for a failing key. That reads the key twice, so it
needs evidence of other keys. The first version skipped a key whose first message was a refetched one. New deliveries then queued up
behind that message and filled the budget again, and `HotKeyTest` still showed delays of 36 s.
