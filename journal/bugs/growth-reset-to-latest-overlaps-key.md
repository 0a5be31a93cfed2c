# A reset to the latest ran two calls of one key at once

- **Found by:** An independent model that tested the fixes of resets across a split.
- **Symptom:** The next message of a key started in the successor during a 4.8 s call in the sealed queue.
- **Cause:** The reset acknowledged the running message, so `DESCRIBE_HANDOVER` no longer listed its key.
- **Fix:** The command also revokes the sealed queue. `SkippedCalls` keeps the skipped keys listed until its release, or for 7 s, by when the consumer has interrupted the call.
- **Test:** `SplitResetScenarioTest#successorWaitsForTheRunningCallOfASkippedMessage`.
- **Elsewhere:** [`dead-letter add`](growth-dead-letter-add-overlaps-key.md).
- **Cost:** The keys of that queue wait for up to 7 s in the successors.
- **Remaining:** By reading, the wait ends early if the messages of the sealed queue expire during it, or if a replica that has just loaded a later checkpoint becomes the leader.
