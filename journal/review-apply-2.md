# A second reading of apply, retention and queue id reuse

A model that had not written them read the product code of these commits, as diffs: e3f15eb7, 685e43eb, 299e5433, c95729cb, 43a61010,
e06011ab, 216ad37c, 9b496d24, 2ee7ca99 and 254f2a27. It looked for lost or misordered messages, races, stopped nodes and differences
from 0.1.0. It did not read the two commits on disk use during another broker group's outage, 1cd9ab42 and 29aaedf4.

| Suspicion | Result |
|---|---|
| A topic is created while a size scan waits for the disk. The expiry scan that follows reuses an array that lacks the topic's rows | **Confirmed and fixed.** If a message of that topic was already due to expire, an exception on the replica thread would have stopped the leader. `RetentionServiceTest.topicThatIsCreatedDuringASizeScanExpires` threw it |
| `LayoutGuard` now refuses a queue that is newer than the batch's required version, which a 0.1.0 client might not state | Not a fault: 0.1.0 sends the highest version that opened one of its queues |
| A tail or the write scheduler is used while `PendingAppends` holds entries | No such use was found. `hasCapacity` ignores up to 256 entries |
| A snapshot of `ShardedLongMap` sees a split or an emptied shard | Not a fault: both install new shards in the map's own directory |
| `RecordRouter` accepts a record with the key backlog of another | Not a fault: only a plain record uses the value, and it is checked alone |
