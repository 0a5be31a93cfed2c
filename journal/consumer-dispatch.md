# Dispatching messages to handlers

## Problem

`flash-sale` at 200,000 messages/s is 800,000 deliveries/s to 16 consumers of 7,500 queues each. Most
handlers take microseconds; some block for 2 ms and need hundreds of concurrent calls. A wake-up round
trip between cores costs 93 µs, so one executor task per message would spend most of the CPU on
wake-ups, and one round trip per message would limit a key to about 10,000 messages/s.

## Options

| Option | Outcome |
|---|---|
| Hash keys onto a fixed set of threads | Not built: a blocked or slow key delays unrelated keys. |
| Per-key queues shared by the workers, under locks | Not built: revocation, refetch and progress would all become concurrent code. |
| Per-key FIFOs owned by the event loop; a task covers all buffered messages of a key | Chosen. Workers share two concurrent queues and a few volatile flags, and a busy key costs one round trip per batch. |

Two rules reduce wake-ups further:

1. A worker starts another only if the queued tasks would take more than 200 µs at the mean task time.
2. A worker wakes the event loop only if the key has more work, or a quarter of the credit is handled.

## Measurements

One group of three nodes and one client JVM (Java 25, ZGC) shared a 32-core machine with other work, so
**latencies were too noisy to compare**. A temporary program sent 64-byte bodies with unique keys to
30,000 queues, read by 4 groups of 4 members.

Each rule was disabled by itself, in three alternating 12 s runs, at 400,000 deliveries/s with handlers
that only record latency. The load average was 21 to 40. Figures are cores used in the last 3 s.

| Variant | Handler threads | Event loops | Whole JVM |
|---|---|---|---|
| Both rules | 0.7, 0.6, 0.8 | 2.3, 1.6, 2.3 | 3.2, 2.3, 3.4 |
| Without rule 1 | 1.8, 1.7, 1.3 | 1.9, 1.6, 1.6 | 3.8, 3.6, 3.1 |
| Without rule 2 | 1.0, 1.1, 0.7 | 2.3, 2.4, 1.6 | 3.5, 3.8, 2.5 |

Rule 1 halves the CPU of the handler threads. The gain of rule 2 is within the noise here; it was not
measured with blocking handlers, whose completions arrive one at a time. The event loops (the
producer's included) are the largest cost, and have not been profiled.

Single runs at a load average above 110:

- 800,000 deliveries/s were reached for part of a 12 s run, on 3.4 cores in the client JVM.
- With one group sleeping 2 ms per message, all four groups settled near 130,000/s each. The fast groups
  were as slow as the sleeping one, so the limit was probably upstream; this is unconfirmed.
- `pomelo consume --output json` printed 2 million short messages in 5.0 s with a group and 6.3 s
  without, JVM start included.

## Progress behind a blocked key

A list of acknowledged ranges grows by one range for each dropped message of a blocked key. The
consumer instead keeps a sparse bitmap of the *unacknowledged* offsets and computes the ranges at commit
time. Filtered gaps then cost nothing, and a refetch accepts exactly the offsets that are still in the
bitmap, without evaluating tags or the grant's ranges again.

Dropping only a failed message's successors is not enough: eight failed 4 MiB messages would fill the
prefetch limit and stop every key. A failed message above 4 KiB is therefore dropped too, and fetched
for each retry.

## Checking the tests

`RandomFaultTest` passed at its first run, so defects were injected to check it. Buffering a message
while older ones of its key were still dropped failed 35 of 40 seeds. Removing the lease check together
with the wait for an earlier grant's handlers failed 32.

## Messages that expire before their refetch

A gap in a refetch stands for both other keys and expired messages, and the bitmap does not say which key an offset belongs to, so
acknowledging the gap would lose other keys' messages. A bitmap for each key would multiply the memory. Instead, a commit acknowledges
the pending offsets below those of every FIFO and deferral, which nothing else will ever fetch. While an older key is still blocked,
the expired offsets above it wait for it.

## One retry topic for members that differ

Ordered members read the retry topic so that a change of mode strands nothing. That alone would have added a loss: a member of the
same group with another topic would receive retries that its handler does not know, and acknowledge them. Such a retry is stored again
without its key, because with the key it would return to the same member forever.
