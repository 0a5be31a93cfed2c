# A rolled-back timer was reported as cancelled

- **Found by:** An independent model that tested the broker. The result was `TIMER_NOT_FOUND` only if no other timer had the same bucket. The timer was never delivered.
- **Cause:** [The verification of a handle](broker-invented-timer-handle-accepted.md) accepted the half message's header.
- **Fix:** For a half message, it looks up the nearest preceding transaction in the history of decisions. If that was rolled back, the bucket's events decide.
- **Rejected:** Replaying the bucket for every transactional timer would do so for each cancelled order timeout.
- **Tests:** `TimerCancellationTest#rolledBackTimerIsNotReportedAsCancelled` and `#laterTimerOfARolledBackTransactionIsNotReportedAsCancelled`.
- **Limit, by reading:** The result is still `CANCELLED` after a million later decisions, or if the record has been dropped and was not its transaction's first.
  That result promises only that the timer never arrives, which holds.
- **Cost:** A search of the history for each cancelled transactional timer. It was not measured.
