# `updateConsumeOffset` succeeded without effect

- **Found by:** A model that read the adapter.
- **Symptom:** A tool's commit in a locked queue, or beyond the queue's end, returned success and changed nothing.
- **Cause:** The leader's response named only the commits that a reset had refused.
- **Test:** `OffsetSequenceTest#commitThatHasNoEffectFails`.
