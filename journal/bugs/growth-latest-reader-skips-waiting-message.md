# A reader at the latest delivered 1, 3 after a split

- **Found by:** The model that fixed [growth-latest-start-skips-waiting-message](growth-latest-start-skips-waiting-message.md), in the simulator.
- **Symptom:** The reader received `created, shipped`.
- **Cause:** It took each queue's end offset alone.
- **Fix:** If predecessors still have keys when its handover opens, the reader reads the successor from its start, and accepts only those keys below
  the original offset.
- **Test:** `SplitResetScenarioTest#readerAtLatestReceivesTheMessagesBehindATransaction`.
- **Cost:** In that case it fetches all of the successor's messages before the new ones.
