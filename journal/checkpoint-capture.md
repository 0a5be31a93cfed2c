# Capturing a checkpoint of many subscriptions

**Problem.** On [24 groups](time-at-scale.md), each node has 28,800 subscriptions of four queues, where the one-group benchmark has 1,200 of a hundred. A profile showed the replica thread in
`captureCheckpoint` for 60 to 100 ms without a break, every 3.5 s. That is 2% of the time, so it set the p99, which earlier runs had attributed to the network.

**Cause.** The capture listed all subscriptions six times, and allocated about 25 objects for each, nearly all of them empty maps and sets: 2.7 µs a subscription.

| Option | Verdict |
|---|---|
| Keep the last copy, and renew only changed subscriptions | Rejected: most topics have traffic between two checkpoints, and one missed change would store a wrong state |
| Capture in slices, and copy a subscription before its first change | Not built: it bounds the stall at any size, but every mutation would need the hook |
| Encode on the replica thread | Rejected: it is several times slower than a copy for topics with many queues |
| **One pass, with no copy of what is empty** | Chosen. The bytes are the same |

[The runs](time-at-scale.md#release-050) have the result.
