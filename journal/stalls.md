# Stalls, restart time and ten times the size

Figures are single runs on the machine of [timer-bodies.md](timer-bodies.md). A temporary thread recorded the replica thread's stack
whenever one task or poll took more than 4 ms.

## Stalls of the replica thread

| Cause | Longest | Change |
|---|---|---|
| Encoding 30,000 queues and the timeline for a checkpoint | 14 ms | The arrays are copied, and the background thread encodes them |
| Encoding open transactions and their key FIFOs | 9 ms in `flash-sale`; linear in their count | Rows and hash maps are copied on write, by page and by shard |
| Copying the producer group names of a million transactions | 31 ms | A row holds a reference-counted id. The guess had been 2 ms for this array copy |
| Looking up every recent transaction when a session closes | 39 ms | The check schedule holds the session id |
| Copying 32 full index tails for one write batch | 27 ms | A batch has at most about 16,000 entries |
| Fire commands | 31 ms | See [timer-bodies.md](timer-bodies.md) |

These remain. A member that joins or leaves a group of 300,000 queues stalls the thread for up to 300 ms on a busy machine, and deleting
a topic there for up to 90 ms. Installing a snapshot blocks it for as long as loading a checkpoint takes at start-up, about 1 s at most
in these runs. The replica serves nothing then, but a controller replica on the same node waits too.

## Segment recycling

Retention frees log every 5 s, which at 200 MB/s is twice what was kept for reuse. The rest was deleted and written again with zeros.
Up to eight times as many segments are now kept while they take at most half of the unused budget. This gain was not measured by itself.

## Restart

All three nodes got SIGKILL, and their files were evicted from the page cache. The time runs from `cluster start` until
`pomelo produce` has its acknowledgement and exits, so it includes the start of those JVMs.

| State | First acknowledgement |
|---|---|
| 57 million pending timers and 14 GB of log, after `timer-burst` had deleted its topics | 3.1 s |
| During `flash-sale` at 200,000/s, with 107 MB to replay | 5.2 s |

In the second row a leader was elected after 2.7 s. The probable cause of the rest is that its replay shared the read threads with the prefetches of every timer second
that was due, which had no common limit. Prefetches are now limited to three and wait for the replay, and the log between checkpoints is
at most 256 MiB instead of 512 MiB.

A shorter run with these changes, killed after 6 s at 200,000/s with 197 MB to replay and timers about to be due, took 4.2 s on a **busy**
machine. The second row itself was not repeated.

## Ten times the size

The cases are those of `benchmarks/run`, shortened to 20 to 40 s. The two transaction runs precede the two transaction changes
at 31 and 39 ms above.

| Case | Size | Result | Largest node, GiB |
|---|---|---|---|
| `check-back-storm` | 3,686 open transactions | Resolved 46 ms after the producers returned; plain acknowledgement p99 5.6 ms; within limits | 1.9 |
| `open-transactions` | 1,048,615 | Resolved in 4.4 s; delivery p99 up to 323 ms in those seconds | 2.0 |
| `many-queues` | 300,000 queues, 29,200/s | Acknowledgement p50 1.6 ms, worst p99 11.2 ms; within limits | 1.6 |

With 30,000 queues at that rate, the p50 is also 1.6 ms. A group was limited to 100,000 queues. That is now the limit of one topic, which
bounds the work of one command, and a group may have 400,000.
