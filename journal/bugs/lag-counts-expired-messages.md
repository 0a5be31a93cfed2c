# The lag and a reset's counts included expired messages

- **Found by:** An independent model that tested metrics and reports.
- **Symptom:** Of 100,000 messages, about 5,000 were retained. A stopped group on a `drop` topic had a lag of 100,000, and `reset --to-earliest` announced as many replays. Nothing was lost or misdelivered.
- **Cause:** Both took the start of a queue's first index file for its first unexpired offset.
- **Fix:** The lag of a subscription without members uses the search that dead letters already had (`ExpiredOffsets`), and a listing waits for it. The reset command finds each queue's oldest message for its counts.
- **Test:** `RetentionServiceTest#lagOmitsDroppedMessages` and `CommandSafetyTest#resetDoesNotCountExpiredMessagesAsReplayed`. Both failed before. A first version of the former passed without the fix, because its two entries were in no file.
- **Rejected:** Moving the reset's own offsets to the search's result, because a failed search would then prevent a reset.
- **Open:** The metric cannot wait for a search, so it follows an expiry one scrape later, for 16 queues a scrape. The first reproducer therefore still fails, and so does
  `RetentionServiceTest#firstLagMetricOmitsDroppedMessages`, as expected. By reading, the lag of a group with members includes expired messages until its next commit.
- **Cost:** Index reads after each expiry below a stopped group, when its lag is read, and one more request for each queue of a reset.
