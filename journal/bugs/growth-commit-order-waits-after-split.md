# After a split or a move, a topic with commit order waits for an open transaction

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** Nothing of the key arrives before the commit, and then 3, 1, 2 instead of 1, 2, 3.
- **Cause:** The commit publishes into the sealed queue, which precedes the whole successor.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A commit publishes the message in that queue, and an open transaction moves with its shard.
- **Test:** `SplitTransactionScenarioTest#nothingWaitsInATopicWithCommitOrder` and `#nothingWaitsAcrossAMoveInATopicWithCommitOrder`, which was an expected
  failure. `CommitOrderScenarioTest` adds repeated splits, lookups by id, restarts and expiry.
