# One failing orderly Remoting listener blocks `remove-group`

- **Found by:** An independent model that tested stock clients.
- **Symptom:** No shard moved while an orderly listener kept failing, and the wait named neither its consumer group nor its topic.
- **Cause:** The removal split the locked queue, which left a fence on the child. Fences did not move, so the freeze waited until the holder had committed its whole buffer.
- **Test:** `SplitFenceMoveTest`.
