# Tail latency of the first working version

## Problem

`flash-sale` kept its promises but missed the 20 ms p99 limit even at moderate rates: 20 to 41 ms at 80,000
messages/s, with a median of 4 ms. All figures are from a 32-core virtual machine with one virtio disk, three
nodes on four cores each and the generator on the other twenty.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| The shared disk, and first-time allocation of segments | In the same run, the ledger's write and sync on that disk had a p99 of 3.7 ms. The p99 stayed near 20 ms once segments were recycled |
| Garbage collection | No pause reached 1 ms in a flight recording |
| Checkpoint capture or expiry on the replica thread | 5 to 11 ms each, every few seconds: enough for p99.9, not for p99. Worth fixing later |
| The generator's own scheduling | Its threads wait for a core about as long as they run when other work shares the machine, but the schedule delay's p99 was under 3 ms |

Several early runs overlapped with builds and were discarded.

## Client window and generator threads

Three alternating runs each on an otherwise idle machine; the range of the acknowledgement p99 over their 10 s
windows, and of the p50, in ms.

| Partial batches in flight | Rate | Carrier threads | p99 | p50 |
|---|---|---|---|---|
| 4 (kept) | 29,200 | 20 | 11.5 to 37.3 | 2.5 to 3.7 |
| 1 | 29,200 | 20 | 13.9 to 19.9 | 3.5 to 4.0 |
| 4 | 80,000 | 20 | 22.8 to 63.6 | 4.4 to 13.0 |
| 1 | 80,000 | 20 | 22.5 to 33.6 | 6.4 to 7.2 |
| 4 | 80,000 | 6 | 22.4 to 30.3 | 4.3 to 9.5 |
| 1 | 80,000 | 6 | 20.8 to 30.7 | 6.2 to 6.3 |

A window of 1 (`PARTIAL_BATCH_WINDOW` in the client's `ProducerSession`) used 12% less CPU in total, and added
1 to 2 ms to the best median. Neither change removed the tail. The worst runs had the most host CPU wait.

## Cause: BBR

The tail grew with the rate, and no thread or disk accounted for it. The machine's default TCP congestion
control is BBR, which paces a connection at its recently measured rate, on loopback too. A replication stream
is bursty and rarely fills the link, so that estimate is low. This explanation was not confirmed with a packet
trace, but the change is: nodes now select Reno on their sockets, which Linux allows every process.

| Node sockets | p99 per window at 80,000/s, ms | p50, ms |
|---|---|---|
| BBR | 35, 39, 34, 41, 21, 20 | 4.3 |
| Reno | 15, 15 | 2.6 |

These are single runs, with unrelated commits between them; an alternating comparison of this change alone is
still to do. Client sockets keep the system's algorithm, because Java NIO cannot select one. That may be why
pipelined `plain` sends still have a long tail.

## Profile at 80,000/s, for later work

- The generator used 13.5 cores, and the three nodes 7.8. A third of the generator's samples are context
  switches and wake-ups.
- The leader's network threads used 1.1 cores, about half of it writing acknowledgements of one or two messages.
- A follower's replica thread used 0.6 cores: 35% apply, 18% delivery.
- Timer bodies have left the tail cache after 20 s, and cost 5,700 device reads a second.
