# A timer burst refused the sends of other topics

- **Found by** an independent model that tested storage.
- **Symptom:** While timers of 45% of the capacity fired, topics at a tenth of their quotas got `BACKLOG_QUOTA_EXCEEDED`.
- **Cause and fix:** Those of [the dropped backlog](broker-timer-burst-drops-other-topics-backlog.md).
- **Test:** `TopicLimitsTest#firingTimersDropNothingFromAnotherTopic`, with the `refuse` policy. That case was added after the fix.
