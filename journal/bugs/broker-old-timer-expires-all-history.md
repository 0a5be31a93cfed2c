# One fired timer expired all consumed messages

- **Found by** an independent model that tested the broker.
- **Symptom:** After an old timer had fired, passing 70% of the budget expired every message that preceded the firing.
- **Cause:** The cutoff was the visible position of the last message whose record is below the reclaimed position, for all queues.
- **Fix:** The cutoff is the reclaimed position itself. `ReclaimSearch` raises it only for a queue that begins with older records, which saves their
  copy. The reproducer now retains 144 MiB instead of 30.
- **Test:** `EarlyExpiryTest#firedTimerWithAnOldRecordKeepsTheHistory`.

Late commits take the same path. A draining group's cutoff still ends with the timeline. Cost: a log with timers now needs frequent compaction passes,
because the timeline retains it until then.
