# After a large split nothing expired, and all topics got `DISK_FULL`

- **Found by:** An independent model that tested limits.
- **Reported as:** `limits-split-stops-early-expiry`.
- **Symptom:** A topic with 1.4 million consumed messages was raised from 8 to 16,384 queues. No byte expired early, the disk reached 90%, and every send failed.
- **Cause:** Early expiry waits for the size of each queue's history. Each child's measurement read its parent's whole index: 2.9 billion entries. The backlog quota, the reclaim search, the cutoff of a size limit and the archive's upload had the same cost.
- **Fix:** `IndexScan` defers the queues that share a part, reads the part once, and passes each entry to its owner, which `OwnerIndex` finds by the routing hash. All those measurements use it, and `RowReaders` uses the index.
- **Tests:** `SplitExpiryTest` got `DISK_FULL` without the fix, and counts the filtered entries. `CutoffSearchTest` does too. Two random tests compare the scan with a cursor for each queue after every step.
- **Options that lost:** Estimating a child's share from its hash range is wrong for hot keys, and `drop` deletes by these sizes. An index of offsets by hash takes memory in proportion to the messages.
- **Cost:** A scan holds the state of up to 16,384 queues. A cutoff search covers 131,072 messages of split queues at a time.
- **Not changed:** A consumer that replays messages from before a split still reads the parent's index once for each child.
