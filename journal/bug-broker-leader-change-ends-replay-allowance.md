# A new leader refuses the sends of a topic that is being replayed

- **Found by** a model that listed the documented limits.
- **Symptom:** Sends get `BACKLOG_QUOTA_EXCEEDED` until the replay is within the quota.
- **Cause:** `ReplayAllowances` belongs to one term.
- **Fix:** None was attempted.
- **Test:** `SendRefusalTest#replayKeepsItsAllowanceUnderANewLeader`.

The test is an expected failure.
