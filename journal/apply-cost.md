# The cost of apply

## Problem

At 260,000 `flash-sale` messages a second, each replica thread spent 2.5 µs on a message, and apply was 40 to 55% of that.
500,000/s allows 2 µs. Apply executes few instructions: its time goes to cache misses, because the log streams through the caches
between two uses of a queue's state. The floor is about five cache lines a message, whose misses can overlap.

## Method

Runs of one build differ by a fifth, which hides a change of 50 ns. So a temporary build chose one of the variants at random every 20 ms
within one cluster run, and summed the time of apply and of the components' polls for each. The variants share the caches, so one
can pay for what another evicts. The machine was a 32-core AMD EPYC virtual machine with four cores for each node, a `disk-budget`
of 6 GiB and 2 to 11% of steal time. Each figure is from one run of 10 to 24 s.

## Changes

Gains are ns a message on the leader / a follower, with 256 B bodies.

| Change | Gain by itself | Rate |
|---|---|---|
| Index entries are stored in their tails in batches of up to 256 (`PendingAppends`) | 140 / 120 | 280,000/s |
| A filter of 8 KiB precedes the lookup of a key's FIFO | 65 / 60 | 280,000/s |
| A batch's cache lines are scanned before its headers are walked | 85 / 115; 20 / 30 with 1 KiB bodies | 450,000/s |
| The state of the batch's queues is prefetched | 45 / 40; 80 / 115 with 1 KiB bodies at 130,000/s | 450,000/s |
| That prefetch includes the delivery route | 0 / 70 | 450,000/s |

So prefetching stays. The `Prefetch` class, with its loop for each array, gained 60 / 50 ns, and one loop in `RecordPrefetcher` replaced it.
[queue-index.md](queue-index.md) had rejected batched stores after a measurement of the index alone, in which the caches were warmer.

The next changes could not be switched within a run. Their figures compare the leader's profiles in separate runs, at the stated rates.

| Change | Share of the replica thread before | After |
|---|---|---|
| Topic sizes are scanned only when the published bytes could have reached a limit | 3.4% at 260,000/s | 0.3% at 280,000/s |
| Expired index entries are discarded in one pass every 5 s, not after each expiry | 14.8% at 450,000/s | 1.2% at 500,000/s |
| An expiry scan remembers how far each queue is acknowledged | 5.7% at 450,000/s | 1.6% at 500,000/s |

Expiry was cheap until the log reached 70% of `disk-budget`. From then on the leader starts a scan of all 30,000 queues 100 ms after the
last. Runs of 20 s never get there, so the earlier profiles had missed it.

Three changes have no figure of their own. `ShardedLongMap` splits its shards on demand, which removes two of a lookup's three dependent
loads from memory. Index writes reuse their buffers, which were 56 of the 257 bytes that a follower allocated for a message. Timer bodies
are indexed and released 512 at a time; steps of 4,096 had been the most frequent stack in polls longer than 3 ms.

## What did not work

| Attempt | Result |
|---|---|
| Prefetch for all commands of a poll at once, meant for producers that send one message a batch. It is in [experiments/slice-prefetch](../experiments/slice-prefetch/README.md) | 75 / 90 ns slower at 500,000/s, and equal with 1,000 producers |
| Cache the last timer bucket that was found | 10 ns, within the noise. The profile had blamed that lookup for 4%, but it attributes some inlined code to the wrong method |
| Apply 512 KiB in every poll instead of 128 KiB | Fails two cases of `OverloadScenarioTest`: on slow processors the light client waits 122 ms |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, against recompilation when timers begin to fire | The replica thread needs 10% more time, and the warm-up is no shorter |

## Result

With the changes to delivery and commits of the same period, `flash-sale --body-size=256B --rate=500000` took 1.52 µs a message on the leader's
replica thread and 1.24 µs on a follower's, with the timing code included. Apply and the broker's polls were 0.91 µs of that. The
acknowledgement p50 was 8.7 ms. The p99 was 110 ms, so the run was **not within limits**, but the generator's own delay before its
calls had a p99 of 95 ms. A sampling thread saw no poll of 9 ms or more on any node.

These costs remain:

- A young collection pauses a node for 4 to 8 ms every 5 s. The first two after a start take up to 25 ms.
- A checkpoint's capture takes 2 to 3.5 ms, of which 1,200 subscriptions are two thirds.
- A transaction takes about 3 µs, and a timer about as much. The hash index of timer bodies is 4% of the leader's thread.
- Nodes that start at 500,000/s need 8 s of compilation before they keep up.
