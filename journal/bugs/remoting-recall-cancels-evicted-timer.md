# A recall cancelled an acknowledged timer whose report was just evicted

- **Found by:** An independent model that tested producers. [The recall of a retry's timers](history-recalled-timer-delivered.md) caused it; no release has it.
- **Symptom:** One `Message` was sent twice, with about 32,768 other timers in between, and the second send waited 0.6 s for a paused node. Its recall also cancelled the first timer, in 15 of 60 pairs.
- **Cause:** A node denies an acknowledgement only if the call began after its last evicted report. It computed that beginning without the time since the attempt's born time.
- **Fix:** It allows 2.5 s for that time, as it did after a restart. The asking node ignores a denial that arrives later than that.
- **Tests:** `AcknowledgedTimersTest#evictedKeyMayBeAcknowledged`, which had expected the denial, and `RecentTimersTest#denialAfterTheDeadlineShowsNoRetry`. Both failed before.
- **Elsewhere:** Half messages use the same query. [Lost fences](remoting-recall-cancels-overlapping-timer.md) are compared with the born time itself.
- **Cost:** Above about 13,000 Remoting timers and half messages a second in one group, no retry is recognized, so a first timer can outlast its recall.
