# A reader kept an entry for every failed message

- **Found by:** an independent model that tested the native client.
- **Symptom:** Its heap grew by 341 bytes for each failure.
- **Cause:** Only a member's report to the leader removed entries of `BlockedKeys`.
- **Fix:** A reader removes them at each poll.
- **Test:** `QueueReaderTest.releasesTheFailureOfAMessageThatHasSucceeded`.
- **Elsewhere:** The entries of slow calls are in the same map.
