# `dead-letter add` ran two calls of one key at once

- **Found by:** An independent model that tested the fixes of resets across a split.
- **Symptom:** The next message of a key started in the successor during the call of the dead-lettered one.
- **Cause:** That of [growth-reset-to-latest-overlaps-key](growth-reset-to-latest-overlaps-key.md).
- **Fix:** The same. An owner that reports the message as blocking keeps its grant, and the key waits until its reports omit the message.
- **Test:** `SplitResetScenarioTest#successorWaitsForTheRunningCallOfASkippedMessage`.
- **Cost:** That key waits for up to 7 s in the successor.
