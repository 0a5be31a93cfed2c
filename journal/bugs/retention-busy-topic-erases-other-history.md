# A busy topic erased another topic's history

- **Found by:** An independent model that tested release 0.3.0.
- **Symptom:** With `disk-budget` 512MiB, 500 MiB of consumed traffic in one topic deleted all 5,000 consumed messages of a topic with a retention of 30 days. No log line, metric or health cause said so.
- **Cause:** Early expiry had one cutoff for all topics.
- **Fix:** [The largest histories expire first](../early-expiry.md), that is reported, and `min-retention` forbids it. On three processes, the replay gets 5,000 messages instead of 0.
- **Test:** `HistoryProtectionTest#busyTopicDoesNotEraseTheHistoryOfASmallOne`, and the other tests of that class.
- **Cost:** Compaction copies the smaller histories.
