# `reset --to-offset` left a gap between generations

- **Found by:** A model that reviewed the causes of other bugs, by reading; it was then reproduced on real processes.
- **Symptom:** `--to-offset 5` replayed 5 to 9, and then 15 to 19.
- **Cause and fix:** Those of [growth-reset-to-time-skips-waiting-message](growth-reset-to-time-skips-waiting-message.md). If a sealed queue has
  too many messages to list their keys, its successors start at their first message.
- **Test:** `SplitResetScenarioTest#resetToOffsetLeavesNoGapBetweenGenerations`.
