# Keyless sends returned to a group without a majority

- **Found by:** an independent model that tested the native client.
- **Symptom:** A synchronous sender spent 50 of 52 s in sends that failed.
- **Cause:** The group counted as healthy again as soon as its last send had timed out.
- **Fix:** It is avoided until it answers. An idle session probes it once a second with `OPEN_SESSION`.
- **Test:** `ProducerFailureTest.keylessSendsAvoidAGroupFromATimeoutUntilItAnswersAgain`. The first case then failed 1 send, and stored 293.
- **Elsewhere:** A topic's `BACKLOG_QUOTA_EXCEEDED` still does not mark the group, because it says nothing about other topics.
