# A lookup by id missed a stored message during a split or a move

- **Found by:** The [check of splits and moves](../growth-check.md).
- **Symptom:** `getMessage` answered `MESSAGE_NOT_FOUND` or `QUEUE_SEALED`. A later call succeeded.
- **Cause:** The lookup locates the message and then searches its queue, with metadata from before both. It also skipped the intermediate owner of a shard that had moved twice.
- **Fix:** A miss counts only if the location and the metadata are unchanged. Between a handover and its publication, both groups answer `QUEUE_SEALED`, after which the client reloads the metadata.
- **Test:** `GrowthLookupTest#idFindsItsMessageDuringSplits` and `#idFindsItsMessageDuringMoves`.
- **Wrong guess:** Comparing metadata versions alone was not enough, because the client can know of a split before the broker.
