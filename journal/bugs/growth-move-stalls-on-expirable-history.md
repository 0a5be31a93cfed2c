# A move waited for disk space that acknowledged messages held

- **Found by:** The [check of splits and moves](../growth-check.md).
- **Symptom:** `remove-group` waited with "the target is short of disk space", and did not resume after all consumers had caught up.
- **Cause:** Early expiry counted only the topics' visible queues as live, and so saw no excess beside hidden or given-up queues. The hidden copies also stayed, although they were no backlog any more.
- **Fix:** While such queues exist, all other retained bytes count as live. A target that is short of space asks its source every 2 s which copies are acknowledged, and drops them.
- **Test:** `MoveDiskSpaceTest`, which stalled in only 2 of 8 runs before; `MoveServiceTest#fullTargetDropsCopiesThatWereAcknowledgedSince`.
