# A committed metadata change failed before its timeout

- **Found by:** `ReplacementHistoryTest`, once, on four saturated cores. A topic's creation in [a run at scale](../time-at-scale.md) had failed in the same way.
- **Symptom:** An administrative call failed after 2 s with "the change is committed as metadata version 29, but takes effect only when the controller is reachable again". Its timeout was 10 s.
- **Cause:** After the commit, the client loads the metadata that has the change. That lookup ends when the controller has not answered for 2 s, which suits a caller that can use older metadata.
- **Fix:** The client repeats the lookup until the call's deadline.
- **Test:** `AdminClientTest#committedChangeSucceedsIfTheControllerReturnsWithinTheRequestTimeout`, which failed without the fix.
- **Cost:** If the controller stays unreachable, the call fails up to 2 s after its timeout.
