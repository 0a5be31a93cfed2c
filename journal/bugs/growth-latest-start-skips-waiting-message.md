# A start at the latest delivered 1, 3 after a split

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** With a transaction open at the seal, `reset --to-latest` and a new subscription received `created, shipped`.
- **Cause:** `paid` had an offset in the successor before the start, and `created` got one in the sealed queue after it.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A waiting message gets its offset after the start, as the one that it waits for does. A move waits for a provisional start.
- **Test:** `SplitResetScenarioTest#subscriptionAtLatestKeepsExactlyTheWaitingMessages` and `ConsumerMoveScenarioTest#startAtTheLatestDuringAChangeLeavesNoGap`.
- **Elsewhere:** [Readers](growth-latest-reader-skips-waiting-message.md) and [Remoting groups](remoting-latest-start-skips-waiting-message.md) had it too.
