# A new leader refused the sends of a topic that was being replayed

- **Found by** a model that listed the documented limits.
- **Symptom:** Sends got `BACKLOG_QUOTA_EXCEEDED` until the replay was within the quota.
- **Cause:** `ReplayAllowances` belongs to one term.
- **Fix:** Refusals are replicated. A topic that a new leader finds above its quota, but not refused, gets its backlog as its allowance. No format changes.
- **Test:** `SendRefusalTest#replayKeepsItsAllowanceUnderANewLeader`, which failed with `BACKLOG_QUOTA_EXCEEDED`.
- **Cost:** A topic that passes its quota just as the leader changes is taken for a replay. Until it is refused, each change of leader lets it grow by another eighth of the quota.
