# A replay made its topic refuse timers and transactions

- **Found by** an independent model that tested storage.
- **Symptom:** While a new consumer group read 40 MB of history beside 109 MB of timers, every timer and prepare got `BACKLOG_QUOTA_EXCEEDED`.
- **Cause:** The replayed history counted among the backlogs that lower the pending limits and the other topics' quotas. Only the topic's own quota had an allowance.
- **Fix:** The leader estimates what each replay has added. That lowers no other limit below a total of 73% of the capacity, and never drops another topic's messages by itself.
- **Test:** `TopicLimitsTest#replayRefusesNoTimerAndNoOtherTopic`, seen failing before.
- **Second case:** A new leader recognized a running replay only if it exceeded its own topic's quota. From format version 3 on, the command `SET_REPLAY_SIZES` replicates the estimates
  whenever one changes by 1/4,096 of the budget. `#replayRefusesNoTimerAndNoOtherTopicAfterAChangeOfLeader` was an expected failure before.
- **Limit:** Above 73%, sends are refused as documented, because a replay keeps its history from expiring, and the disk needs that space.
