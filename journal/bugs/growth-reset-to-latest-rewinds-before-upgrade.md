# A reset to the latest replayed whole queues below format version 3

- **Found by:** An independent model that tested the fixes of resets across a split.
- **Symptom:** The command reported no replay, and 500 handled messages arrived again.
- **Cause:** A group that cannot replay single keys had its successors set to offset 0, whatever the plan said.
- **Fix:** The reset asks those groups first, and fails unchanged unless the plan already replays such a successor completely.
- **Test:** `SplitResetScenarioTest#resetBelowFormatVersion3IsRefusedInsteadOfReplayingAllKeys`.
- **Cost:** Until the upgrade is complete, resets to an offset or a time that need such a replay are refused too.
