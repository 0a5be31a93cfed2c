# A replay made its topic refuse timers and transactions

- **Found by** an independent model that tested storage.
- **Symptom:** While a new consumer group read 40 MB of history beside 109 MB of timers, every timer and prepare got `BACKLOG_QUOTA_EXCEEDED`.
- **Cause:** The replayed history counted among the backlogs that lower the pending limits and the other topics' quotas. Only the topic's own quota had an allowance.
- **Fix:** The leader estimates what each replay has added. That lowers no other limit below a total of 73% of the capacity, and never drops another topic's messages by itself.
- **Test:** `TopicLimitsTest#replayRefusesNoTimerAndNoOtherTopic`, seen failing before.
- **Remaining, by reading:** A new leader recognizes a running replay only if it exceeds its own topic's quota. Above 73%, sends are still refused, because a replay keeps its history from expiring.
