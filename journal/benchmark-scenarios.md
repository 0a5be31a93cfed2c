# Scenarios, shards and closed loops in the generator

Figures are single runs. "Quiet" means three nodes pinned to 4 cores each on an otherwise idle 32-core
machine. "Busy" means that builds and other clusters ran beside it.

## 60 million timers

The ordinary checker budgets 1 KiB of heap for each undelivered message: 60 GiB for the preload, and 3 GiB
for the burst alone. Instead, a timer's key and due time are functions of its id. A far timer then needs no
state, because its body says when it may arrive. A burst timer takes 12 bytes: its send outcome and its
offset. Reused offsets are found by one sort after the drain, not on the delivery path.

Due times are absolute, and the burst's timers are spread through the whole log, so the burst's time must be
chosen before the first send. Estimating the rate from a first part of the preload would leave that part
without burst timers. So the preload has a fixed period, and a run that misses it fails its limits. The cost
is idle time after a fast preload.

Quiet, 7 million timers from 8 clients were stored at 799,000/s on average, and at 890,000/s in the best
second. The aim was 1,000,000/s; the limit was not profiled. A burst of 3 million of them, from the page
cache, was handled at most 1.2 s late, so the checker is not what limits a burst to 5 s.

## Partitioning a run

| Option | Why not |
|---|---|
| Whole topics to each generator | The first of 300 Zipf topics has 16% of the load, and one of 32 generators should have 3% |
| Shared topics and consumer groups | A message reaches another process than its sender, so the checker needs every send record over the network, and latency needs two clocks |
| Shared topics, with consumer groups for each generator | Every generator receives all messages |
| A slice of every topic's queues for each generator (chosen) | Topics and consumer groups multiply, and the hottest key is N times cooler |

The slices keep what a broker group sees: its queue count, the load on each queue and four subscriptions on each.

Percentiles cannot be merged, so a shard saves histograms: windows with two significant digits, and seconds
with one. Three shards of 2,000 messages/s wrote 158 kB each for 63 s, when seconds still kept every metric.
A histogram for each recording thread, metric and second would take hundreds of megabytes during a replay,
so threads append one word per sample, and one collector fills the histograms. Its effect on the
generator's speed was not measured.

## Early timers on several machines

A fixed tolerance would hide real defects on one machine. A firing time stamped by the broker would let it
check itself. The generator therefore bounds each node's clock lead by a request's send time, and tolerates
the lead of a majority. A tolerance for each group would be tighter than the maximum over all groups, but
the checker does not know a queue's group.

## Closed loop

Limiting only the unanswered sends measures the producers, while consumers may fall behind without bound. A
lag limit of 200,000 messages fixed that for fast consumers. With 70 consumer groups or one hot key (busy),
it was 5.6 s of delivery latency, enough to make timers late. The limit is now also half a second of deliveries.

## 10,000 connections

One process with 10,000 clients reached 10,300 messages/s (quiet), and 7,468 sends failed. The first guess
was a collapse from the clients' leader probes, which start after 200 ms without a response. The process had
in fact run out of descriptors: a client keeps its connection to every node that it has probed, so the
nodes held 20,000 connections, and 3,734 clients retried without ever connecting. Two processes of 5,000
clients reached 89,600/s (busy) with no failed send, and without any change to the probes.

## The full storm on a busy machine

At 40,000 transactions/s (busy), the generator fell 5 s behind its schedule until the kill, and its progress
thread stalled for 21 s. Both that thread and every transaction took one monitor in the ledger, so the
suspected cause is a lock convoy of virtual threads. Without that monitor, the first 22 s of a second run
kept the full rate, with a p99 of 10 to 32 ms from the fourth second on. That run also had a larger heap
and different neighbors, so it does not isolate the change.
