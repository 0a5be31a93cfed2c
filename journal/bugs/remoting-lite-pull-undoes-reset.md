# A lite-pull consumer overwrote a reset

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** After a restart between two polls, nothing was replayed.
- **Cause:** The client's pull thread follows a reset at once, but its commits keep the last polled offset.
- **Fix:** `OffsetTracker` ignores commits from the last report to the corrected pull's offset, until one lies outside.
- **Test:** `OffsetSequenceTest#litePullConsumerKeepsAResetUntilItHasPolledTheReplay`.
- **Elsewhere:** A recreated topic and a restore use the same state.
- **Cost:** A replay that ends in that interval between two commits looks like none. It stays uncommitted until the next message.
