# Restoring only a predecessor's group replays a key with a gap

- **Found by:** A model that read the code. A developer reproduced it in the simulator.
- **Symptom:** A key moved to another broker group between its messages 1 and 2. After only the first group was restored, the handler saw 1, 2, 1, 3.
- **Cause:** The restored group returns to the backup's progress in its sealed queue, while the successor's group keeps its own. Every message is delivered, and the repeated ones had been acknowledged.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A subscription has one progress for the key, which moves with the queue.
- **Test:** `RestoreScenarioTest#restoreOfTheSourceOfAMoveLeavesNoGap`, which was an expected failure.
