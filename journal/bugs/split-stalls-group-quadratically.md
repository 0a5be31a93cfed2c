# Doubling a large topic stalled its broker group

- **Found by:** An independent model that tested limits.
- **Reported as:** `limits-split-stalls-group-quadratically`.
- **Symptom:** Raising 30,000 queues to 60,000 left the group without a leader. Over 1,000 sends failed, and other topics' timers were 30 s late.
- **Cause:** A doubling leaves one range for each queue, and the lookups of a queue by hash or by id scanned all ranges, once for each queue. A lineage was likewise sorted for each split, and scanned for each queue's ancestors.
- **Fix:** `TopicMetadata.listOpenQueues` and `findQueue` search, the latter in an index that `IndexedRanges` builds at its first use. That covers all their callers, also in clients. A lineage keeps its open members in a tree, and each member knows its parent.
- **Tests:** `LayoutCostTest` counts the calls of a doubling, a move and the release of its history, for two sizes.
- **Cost:** 4 bytes for each range of a searched topic, and about 70 for each split queue.
