# The sealed queues of 0.3.0 are not converted

- **Found by:** Opening the fixture `0.3.0-sealed-queues` at format version 4.
- **Symptom:** The topic keeps its sealed queues. Until they are gone, it cannot be split, and no shard of the cluster moves. A pending timer keeps one for up to 366 days.
- **Cause:** The conversion is not built. A sealed queue is removed only once it is empty.
- **Fix:** Open. [seal-migration.md](../seal-migration.md) has the design.
- **Test:** `SealedQueuesDataTest#noSealedQueueRemains`, an expected failure.
