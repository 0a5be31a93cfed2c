# A successor's message expires before an earlier one of its key

- **Found by:** An independent model that tested growth.
- **Symptom:** `reset --to-time` replayed `created, shipped`. `paid` had waited in a successor for the transaction of `created`, and had expired first.
- **Cause:** The age of an acknowledged message counted from its send, although that of an unacknowledged one counts from its release.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A queue expires from its start, so a replay has no gap.
- **Test:** `DropPolicyScenarioTest#ageOfAnAcknowledgedMessageThatWaitedCountsFromTheDecision`, `#replayOfARetainedQueueHasNoGap` and
  `#replayOfARetainedQueueHasNoGapAtTheSizeLimit`, which was an expected failure.
