# A deleted topic kept its disk space

- **Found by** an independent model that tested the broker.
- **Symptom:** One older message of another topic retained 100 MiB.
- **Cause:** The pass after a deletion ended at the oldest indexed record.
- **Fix:** It waits for two checkpoints, covers the log up to the deletion, and copies up to as much as it frees. The reproducer's files shrink after
  17 s.
- **Test:** `EarlyExpiryTest#deletedTopicFreesItsSpaceBehindOlderMessages`.

Cost: deletions cause a scan of all indexes, at most every 10 s.

Log that was more than half live stayed until there was disk pressure. A pass now copies up to 64 times what it frees if the deleted topics had received 2% of the retained bytes
(`#deletedTopicFreesItsSpaceBehindMoreLiveMessagesThanItHad`). Without that condition, deleting an empty topic would rewrite the whole log to free its padding.
**Limit:** A node counts only what the topic has received since the node started. For an older topic, the rule of one half still applies.
Storing that local size in the checkpoint failed 205 of 300 simulator seeds, which compare the section between replicas, so a restart before the pass forgets it too.

A node that restarted within 10 s of the deletion forgot its pass, which was found by reading. Its checkpoints now record the pending pass
(`#deletedTopicFreesItsSpaceOnANodeThatRestartsMeanwhile`).
