# `reset --to-time` skipped the messages behind a late commit

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** After a split, the replay was `created, shipped`, without `paid`.
- **Cause:** Each queue's offset was found alone. `paid` became visible in the successor before the commit that it waited for.
- **Fix:** After each generation, the client asks which keys its sealed queues will deliver. `RESET_QUEUE` leaves those keys unacknowledged in the
  successors, and no others.
- **Test:** `SplitResetScenarioTest#resetToTimeReplaysTheMessagesBehindALateCommit`.
- **Elsewhere:** [growth-latest-start-skips-waiting-message](growth-latest-start-skips-waiting-message.md) and
  [growth-reset-to-offset-skips-successor-messages](growth-reset-to-offset-skips-successor-messages.md).
- **Cost:** The leader reads the successor's index up to the new offset. The printed plan does not count these messages. Below format version 3, the
  whole successor is replayed.
