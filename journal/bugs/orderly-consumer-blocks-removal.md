# One failing orderly Remoting listener blocks `remove-group`

- **Found by:** An independent model that tested stock clients.
- **Reported as:** `stock-orderly-consumer-blocks-removal`.
- **Symptom:** No shard moved while an orderly listener kept failing, and the wait named neither its consumer group nor its topic.
- **Cause:** The removal split the locked queue, which left a fence on the child. Fences did not move, so the freeze waited until the holder had committed its whole buffer.
- **Fix:** From format version 5, a fence [moves](../detached-fences.md). Each wait of a freeze for a subscription names its consumer group and topic.
- **Cost:** A frame and a command. While the parent's group is unavailable, only the holder's final commit or release ends the fence of a separated child.
- **Test:** `SplitFenceMoveTest`.
