# `timer count` included the timers of a deleted topic

- **Found by:** an independent model that tested history and moves.
- **Symptom:** Seconds after a topic's deletion, the count and the metric still had its timers.
- **Cause:** The census corrects the buckets' counts, and a move's source paused it until 5 s after the last page, unless the shards had changed. An exact count read the buckets only in that case too.
- **Fix:** Every census of all buckets runs during a move, and an exact count reads the buckets until that census has ended.
- **Test:** `MoveServiceTest#timersOfATopicThatIsDeletedAfterAMoveDoNotCount`.
- **Cost:** `timer count` is slower during the census that follows a deletion or an election.
