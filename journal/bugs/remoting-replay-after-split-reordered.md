# A replay after a split read old and new queues together

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** After a crash and a reset, each key's later events came first.
- **Cause:** A node cached completed handovers, and only an unlock cleared the cache.
- **Fix:** `LOCK_QUEUES` reads and sets the replicated flag, which a reset clears. A check that predates a reset is refused.
- **Test:** `SelfAssignmentTest#completedHandoverSurvivesARestartButNotAReset`.
- **Elsewhere:** A successor is not locked during a suspension. Open: `resetOffsetByTime` of only a sealed queue does not clear its successors' flags.
- **Cost:** Format version 3, and a second command for a successor's first lock.
