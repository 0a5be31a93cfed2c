# A deleted topic kept its disk space

- **Found by** an independent model that tested the broker.
- **Symptom:** One older message of another topic retained 100 MiB.
- **Cause:** The pass after a deletion ended at the oldest indexed record.
- **Fix:** It waits for two checkpoints, covers the log up to the deletion, and copies up to as much as it frees. The reproducer's files shrink after
  17 s.
- **Test:** `EarlyExpiryTest#deletedTopicFreesItsSpaceBehindOlderMessages`.

Cost: deletions cause a scan of all indexes, at most every 10 s. Log that is more than half live stays until there is disk pressure, because
copying it would cost more than it frees.

A node that restarted within 10 s of the deletion forgot its pass, which was found by reading. Its checkpoints now record the pending pass
(`#deletedTopicFreesItsSpaceOnANodeThatRestartsMeanwhile`).
