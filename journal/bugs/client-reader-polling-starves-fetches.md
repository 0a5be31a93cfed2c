# A reader's polls starved its fetches

- **Found by:** an independent model that tested the native client.
- **Symptom:** With 30,000 queues on 50 Mbit/s, timers were up to 22.6 s late.
- **Cause:** A round of descriptions began 100 ms after the start of the previous one, however long that took.
- **Fix:** The reader pauses for twice the duration of slow rounds, and while queues are unread, but for at most 2 s.
- **Test:** `QueueReaderTest.slowDescriptionsLeaveMostOfTheTimeToFetches`.
- **Elsewhere:** Members of a group get pushes, and do not poll.
- **Attempts and cost:** The first attempt paused after any slow round. `ReplicaSelectorTest` showed that this delays a reader after a
  failover, so two successive rounds must be slow.
