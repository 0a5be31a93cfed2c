# `BroadcastSequenceTest` sometimes waited for a sealed queue to fill

- **Found by:** A model that ran the whole test suite.
- **Symptom:** `fillQueue(0, 3)` saw an empty queue for 70 s.
- **Cause:** The test was wrong. Its move opens queue 3, and its second split sealed that queue before the call. The test passed only if one of the
  few random keys sent in between had hashed there. Printing the layout at each step showed this.
- **Fix:** The queue is filled before the split. The assertions are unchanged.
