# `topic alter` succeeded while an isolated broker group kept the old settings

- **Found by:** An independent model that tested the core.
- **Symptom:** After `--backlog-policy refuse` and `--transaction-timeout 0` had succeeded, a group that was cut off from the controller dropped 21 of 40 new messages, and rolled back 21 of 40 new transactions.
- **Cause:** An alteration ended at the controller's commit.
- **Fix:** It succeeds only once every group of the topic has applied it: see [the design](../confirmed-topic-changes.md).
- **Test:** `IsolatedGroupScenarioTest#alterationFailsUntilEveryOwnerHasAppliedIt`.
- **Cost:** While one of the topic's groups is down, an alteration is stored and takes effect in the others, but reports an error.
