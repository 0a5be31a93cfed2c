# A node skipped messages with a filter that no consumer had

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** After a group widened its filter, 0 of 10 later messages with the new tag arrived.
- **Cause:** The node's member committed past non-matching messages although no poll waited, and learns a new filter only with a poll.
- **Fix:** `OwnedQueue.limitCommits` commits nothing that arrived between polls until the next poll with that filter.
- **Test:** `FilterChangeTest#messageSentBetweenPollsIsMatchedWithTheNextFilter`.
- **Elsewhere:** The limit also covers SQL filters and closed clients. Filtering at the poll would not do, because brokers skip tags.
- **Cost:** Skipped messages count as lag until the next poll.
