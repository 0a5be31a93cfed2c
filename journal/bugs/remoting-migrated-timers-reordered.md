# The migration reordered a queue's timers

- **Found by:** an independent model that tested the Remoting connector.
- **Symptom:** Timers that became due during the switch arrived out of order.
- **Cause:** They were sent concurrently, and one system queue after another.
- **Fix:** They are sorted by due time and send time, and sent serially for each sharding key or queue.
- **Test:** `PendingTimersTest.timersOfOneQueueAreSentSeriallyByDueTimeAndSendOrder`. The first case, a race, had 0 inversions among 4,594.
- **Elsewhere:** Messages of queues were already copied serially.
- **Attempts and cost:** With few queues, the switch takes longer. That was not measured.
