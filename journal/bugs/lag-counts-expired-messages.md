# The lag and a reset's counts included expired messages

- **Found by:** An independent model that tested metrics and reports.
- **Symptom:** Of 100,000 messages, about 5,000 were retained. A stopped group on a `drop` topic had a lag of 100,000, and `reset --to-earliest` announced as many replays. Nothing was lost or misdelivered.
- **Cause:** Both took the start of a queue's first index file for its first unexpired offset.
- **Fix:** The lag of a subscription without members uses the search that dead letters already had (`ExpiredOffsets`), and a listing waits for it. The reset command finds each queue's oldest message for its counts.
- **Test:** `RetentionServiceTest#lagOmitsDroppedMessages` and `CommandSafetyTest#resetDoesNotCountExpiredMessagesAsReplayed`. Both failed before. A first version of the former passed without the fix, because its two entries were in no file.
- **Rejected:** Moving the reset's own offsets to the search's result, because a failed search would then prevent a reset.
- **Cost:** Index reads after each expiry below a stopped group, when its lag is read, and one more request for each queue of a reset.

## Metrics, groups with members, and mqadmin

- **Symptom:** The metric followed an expiry one scrape later, for 16 queues a scrape. A group with members was not searched at all, and a listing gave up after 64 rounds or an
  unreadable index. By reading, `mqadmin consumerProgress` and `topicStatus` used the start of the first index file too.
- **Fix:** Every lag and count runs in `ExpiredOffsets.runQuery`, which waits for all searches that it needs. The metrics' thread waits for it for 2 s, and otherwise omits the consumer
  series. A request fails as retryable if an index is unreadable. The Remoting statistics ask `DESCRIBE_QUEUES` for exact start offsets.
- **Cost:** None if the entry at the watermark is in memory. Otherwise one search for each queue, which is repeated after an expiry only if the topic drops its backlog, or if the topic
  or any subscription has changed. Without that rule, each scrape of an overloaded leader would search all of its lagging queues.
- **Rejected:** Replicating the first unexpired offset. An expiry by age reads no index now, and would need a search of every queue every 5 s, whether or not anybody reads a lag.
- **Test:** `RetentionServiceTest#firstLagMetricOmitsDroppedMessages`, which was an expected failure and now waits for the asynchronous result, `#lagOfAGroupWithMembersOmitsDroppedMessages`,
  `#lagMetricFollowsEachExpiry` and `#exactStartOffsetFollowsTheDroppedMessages`.
