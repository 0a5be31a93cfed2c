# A move after a split stored the parent's index once for each child

- **Found by:** An independent model that tested limits.
- **Reported as:** `limits-move-after-split-multiplies-index`.
- **Symptom:** After 8 queues were split into 512, a new group needed over 320 MiB of index for 50 MiB of records. It expired history early, or with a backlog filled its disk.
- **Cause:** Offsets never change, so each moved child's imported row had an entry of 40 bytes for every sibling's offset.
- **Fix:** From format version 5, siblings are [copied together](../../docs/formats/queue-history.md#shared-imports) into one row, for the backlog and for the history. The remaining bytes of a move count messages instead of offsets.
- **Tests:** `SharedImportTest` counts the imported entries: 32 for each message without the fix, and at most 2 with it. It also compares all messages after random splits, moves, resets and restarts.
- **Options that lost:** Sparse rows would break the arithmetic from offset to entry, on which the archive, repair and compaction rely. Merging the siblings' own pages in the target takes more requests than there are messages.
  A new frame type could end the connection to a node of release 0.4.0, so the request is one that such a node refuses.
- **Cost:** One shared page of history is in flight for each source, instead of four. A moved queue can have a part for each split of its ancestors.
- **Open:** History that the source itself still reads from an earlier owner is copied for each queue alone. The source would have to forward the shared read. `historyThatIsReadThroughAFormerOwnerIsSharedToo` is expected to fail.
