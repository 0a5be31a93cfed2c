# The hot path of one group

## Problem

The baseline passed `flash-sale` at 29,200/s, and missed at 60,000/s. At 160,000/s its acknowledgement p50 was 12.6 ms and its p99 39.5 ms,
although no thread of a node used more than 60% of a core.

Unless stated, figures are single runs of 8 to 35 s on the 32-core virtual machine, with nothing else running. Two runs of one build
differ by up to a fifth, so a smaller gain is not established by them.

## Roofline of one message

At 200,000/s, with a record of 1.1 KB and four consumer groups.

| Resource | Need | Limit | Share |
|---|---|---|---|
| Disk bytes, three replicas on one disk | 3.3 KB; twice that while new segments are filled with zeros | 2.0 GB/s from 4 KiB pages, 3.7 GB/s from huge pages | 18 to 66% |
| Disk requests | Six per node and commit: data, inode and flush, for the log and for the marker | About 25 µs each, in one queue | Batching adapts to it |
| Network bytes | Leader: 1.1 KB in, 2.2 KB out. Follower: the same | 2.5 GB/s a stream | Under 10% a stream |
| Copies on the replica thread | Four | About 0.15 µs each | 12% |
| Replica thread | About ten cache lines of per-queue state, at over 100 ns each | 5 µs | 25% |
| Wake-ups | Several for each request, none for each message | About 10 µs of CPU each | Depends on the batch size |

Nothing here forbids 200,000/s. The first limit is the replica thread, and memory latency is most of its cost.

## Changes, in order

| Change | Measure | Before | After |
|---|---|---|---|
| Write buffers in huge pages | Three writers, 1 MiB and fdatasync, in C | 1,995 MB/s | 3,743 MB/s |
| 8 carrier threads instead of 20 in the generator | Their CPU at 160,000/s | 8.0 cores | 5.9 cores |
| Clients share 8 event loops; pacers wake every 0.5 ms | Their CPU per message (160,000/s, then 200,000/s) | 28 µs | 17 µs |
| Short polls: replicate before apply, apply 128 KiB at a time, small scan steps, a write scheduler without objects | Acknowledgement p50, p99 at 200,000/s | 18.7, 78 ms | 9.2, 29 ms |
| A busy producer keeps two partial batches in flight, not four | The leader's network threads | 0.84 core | 0.68 core |
| Prefetch of per-queue state; a peer's read buffer no longer outgrows the pool | A follower's replica thread at 200,000/s | 0.67 core | 0.56 core |
| | `plain` at saturation, 30,000 queues | 715,000/s | 835,000/s |
| G1 instead of ZGC on the nodes | A follower's replica thread; acknowledgement p50 | 0.68 core; 8.7 ms | 0.56 core; 6.2 ms |
| Together: a 512 MiB young generation, a 25 s warm-up, and the changes of [stalls.md](stalls.md) and [timer-bodies.md](timer-bodies.md) | Acknowledgement p50, p99 at 200,000/s | 6.2, 23 ms | 3.2, 9.7 ms |

[trade-off-runs.md](trade-off-runs.md) undoes four of these in alternating runs on a noisy host. It confirms only G1's gain, and not
that of the prefetch.

The short polls were the largest step. Timestamps at each stage showed a commit taking 9.7 ms, of which the disk explained 2. A commit
crosses four polls: the leader seals, the follower submits, the follower responds, the leader applies. Each waited behind a poll that
applied up to 1 MiB, which made the next entry larger still. The group ran at 200 commits a second, with entries of 900 KiB.

## Gaps on inputs that were not tuned for

| Input | Cause | Fix | Before | After |
|---|---|---|---|---|
| 1 MiB bodies | Inferred, not profiled: 8 producers with 32 batches each overran the leader's 64 MiB backlog. It discarded each window after a refusal, and they sent it again | The window counts bytes, halves on overload and grows by one batch per round trip | 60/s; 14/s with 4 MiB | **36/s, then 438/s**; 95/s with 4 MiB |
| One hot key | The checker scanned the other producers' unanswered sends for each delivery | It resumes the previous scan when that provably finds the same | 21,000/s | 427,000/s |
| 10,000 clients starting | Each opened a connection only for metadata, and probed all replicas every 50 ms while the leader was slow | The first connection is kept; a slow leader is probed less | 16,148 failed sends | **19,958 failed sends**; none at 1,000/s on 32 cores |
| 10,000 clients stopping | The network threads closed all sockets at once | 16 closes per millisecond and thread | Live p99 of the worst window 67 ms | 13.8 ms |

The first three rows ran with the nodes and the generator on one 8-core machine. Two gaps remain there. With 1 MiB bodies, one run stayed
slow from its first second to its last and the next did not, so the window was not the whole cause. And 10,000 clients that all start
sending at once still time out.

## What did not work

- **BBR on the clients' sockets** was the first suspect, because it had been the cause on the nodes' sockets. In a network namespace with
  Reno, p50 was 19.8 ms against 18.7.
- **The file system's journal** was the second. This file system has none.
- **Generational Shenandoah** with huge pages was no faster than ZGC, so G1's gain is probably from its barriers and compressed pointers.
- **G1 in the generator** paused it for 6 to 7 ms every 160 ms, and that counts as latency. It stays on ZGC.
- **G1 with a small young generation** paused the leader for 4 to 13 ms every 1.1 s. Two collector threads instead of four changed nothing.
- **Huge pages for all of `malloc`** (`glibc.malloc.hugetlb=1`) gave nothing measurable.
- **Pinning the replica thread** to one core took it from 0.68 to 0.58 core, and p50 from 7.5 to 5.6 ms. A node cannot know that it has a
  core to itself, so this is not built in.
- **Spinning in the replica thread** did not keep that gain: p50 7.7 ms.
- **No zero fill** halved the disk traffic, but p50 only went from 7.9 to 6.7 ms, with the smaller window in the same run. Recycling ends
  the zero fill anyway.
- **16 MiB pool chunks**, meant for 4 MiB messages, came with stalls of 8 ms where timer bodies are allocated. Reverted.
- **Slower retries after a long election** failed the test that sends resume within 100 ms of it. Reverted.

## Delivery spikes at 200,000/s: open

A 35 s run at 200,000/s was within limits, and that was mistaken for the target. Three 5-minute runs were not. Their worst acknowledgement
p99 was 9.0 to 10.3 ms, but every few seconds deliveries lag by 30 to 180 ms.

| Build | Windows with a delivery p99 above 50 ms | Worst |
|---|---|---|
| 602d2da | 1 of 30 | 105 ms |
| A replica that is behind applies up to 512 KiB per poll (kept) | 1 of 30 | 55 ms |
| Also `io.netty.allocator.maxCachedBufferCapacity=524288` (reverted) | 3 of 30 | 69 ms |

All four consumer groups lag together, handlers wait at most 1 ms, and no stream lacks credit or reads from disk. In the same runs, a
follower's apply falls up to 22 MiB behind what is committed, and it is not waiting for the disk. Acknowledgements do not show that, because a
follower responds before it applies. Of 285 stack samples taken during such lag, 26% were zeroing a new pool chunk for a delivery frame and
5% freeing one. The third row was meant to end that and gained nothing; the samples favor safepoints, so they may overstate it. Next to
try: a CPU profile of those intervals, frames from a ring that is never freed, and copying deliveries on the network threads.

A 5-minute run at 175,000/s missed for another reason: acknowledgements stalled for up to 213 ms in three consecutive windows. The
generator's ledger, on the same disk, had syncs of up to 72 ms, which suggests the disk or its host. `plain` at 500,000/s passed on the
build with the reverted allocator option, and in a short run without it.

The next run, `flash-sale --saturate`, seemed to hang and was interrupted. Its report shows 361,000/s over 7 s with no stall, while the wall
clock had advanced by five minutes. The virtual machine was probably suspended, about a minute after the stalls at 175,000/s.

## A crash of all nodes at 200,000/s: open

`benchmarks/run crash-restart --rate=200000 --warm-up=15s` kills all nodes three times, 12 s apart. Sends resumed within 2.3 s, none failed
and nothing was lost. But deliveries did not catch up: the lag grew to 2.9 million messages, and 1,338,745 timer deliveries were over 5 s
late, by up to 39 s. **That violates P4.** The same case at 10,000/s on an 8-core machine has no violation.

With no live load, the backlog drained at only 370,000 deliveries/s. If each of its 6% timers costs a disk read, that is 22,000 reads/s,
about this disk's limit. Staged bodies are lost in a restart, so three replicas also need 36,000 reads/s for the timers that come due.
That is the likely cause, but the delivery latency began to grow before any timer fired, so backlog reads probably also wait behind
those prefetches. Next to try: restaging the bodies with one sequential pass over the log.

## What limits it now

- At 270,000/s, all three replica threads pass 80% once timers fire. A follower then falls behind and closes its streams, and the other
  one could not carry all consumers. They now go to the leader instead. The generator needs 14 of its 20 cores at that rate.
- With 128-byte bodies, the replica thread is saturated at 0.68 µs a message. Apply is 58% of that, and over half of apply is waiting
  for memory. The generator and checker use 17 cores there. Going much further needs apply and delivery partitioned by queue over
  several threads, which four cores per node leave little room for.
