# The sealed queues of 0.3.0 were not converted

- **Found by:** Opening the fixture `0.3.0-sealed-queues` at format version 4.
- **Symptom:** The topic keeps its sealed queues. Until they are gone, it cannot be split, and no shard of the cluster moves. A pending timer keeps one for up to 366 days.
- **Cause:** The conversion was not built. A sealed queue was removed only once it was empty.
- **Fix:** Each sealed queue is [gathered](../seal-gather.md) in the group of its keys, and [merged](../seal-migration.md) there.
- **Test:** `SealedQueuesDataTest#noSealedQueueRemains`, and `SealConversionTest`.
