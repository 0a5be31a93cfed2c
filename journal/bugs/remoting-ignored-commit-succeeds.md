# `updateConsumeOffset` succeeded without effect

- **Found by:** A model that read the adapter.
- **Symptom:** A tool's commit in a locked queue, or beyond the queue's end, returned success and changed nothing.
- **Cause:** The leader's response named only the commits that a reset had refused.
- **Test:** `OffsetSequenceTest#commitThatHasNoEffectFails`.
  It failed without the fix.
- **Fix:** The response also lists the ignored commits, and a request that awaits its response fails with the possible causes.
- **Elsewhere:** This covers a group with native members. A consumer's commit that a reset has overruled still succeeds, because its next pull tells it.
- **Cost:** None. A leader of release 0.2.0 lists nothing.
