# With an object store, restoring a move's source stalled the moved queues

- **Found by:** an independent model that tested the object store.
- **Symptom:** Readers of the intact target stopped at the end of the source's backup, without an error.
- **Cause:** Readers wait until the copier logs a loss. For history that stays in its source, it probed only the first offset, and a restore loses the last ones.
- **Fix:** The copier also probes the last offset. If that is lost, it copies the prefix, and the copy logs the gap. Logging the gap at once would drop the intact offsets below it, because an import only trims the start.
- **Cost:** A second request for each probe. Readers wait until the probe and the copy have reached their queue.
- **Test:** `RewoundMoveTest`.
