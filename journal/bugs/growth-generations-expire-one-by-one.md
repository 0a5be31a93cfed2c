# After many splits, sealed queues expire one generation at a time

- **Found by:** The simulator, with seed 4,000,782 and `--growth` on 3f1fc800.
- **Symptom:** After 31 splits, a few ranges of sealed queues were removed every 5 s, and some remained after 90 s. Acknowledged messages thus outlive their retention. Nothing is lost or misordered.
- **Cause:** [Successors expire only after their predecessors](growth-successor-expires-before-predecessor.md), and each scan by age releases one generation.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  No queue waits for the expiry of another.
- **Test:** `DropPolicyScenarioTest#messagesOfManySplitsExpireTogether`, which was an expected failure.
