# Blocked consumer groups were reported with no blocked keys

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** With 70 members that each had 256 blocked keys, every scrape showed 0 in `pomelo_consumer_blocked_keys` for about seven of 71 consumer groups.
- **Cause:** Beyond 16,384 entries, the leader dropped whole reports, with their counts.
- **Fix:** It first drops only the messages of the oldest reports.
- **Test:** `FailureReportsTest#memoryLimitDropsMessagesButNoCounts`.
- **Elsewhere:** `consumer-group describe` and the console read the same reports.
- **Limit:** Counts are still dropped beyond 16,384 blocked pairs of member and topic in one broker group.
- **Cost:** One set entry for each report that has messages.
