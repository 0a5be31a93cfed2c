# A split dead-letter queue never expired

- **Found by:** The simulator with `--growth`, in 1 of 25 seeds.
- **Symptom:** The letters stayed after all were resolved. Beyond 1,024 inherited letters in a child, resolving failed with `LIMIT_EXCEEDED`.
- **Cause:** Letters are resolved offset by offset, and nobody resolves a sibling's offsets.
- **Fix:** Each replica skips the offsets without a letter, which needs no subscription. The leader also logs them once they separate two resolved ranges.
- **Test:** `GrowthInspectionScenarioTest#allLettersOfASplitDeadLetterQueueCanBeResolvedAndThenExpire`.
