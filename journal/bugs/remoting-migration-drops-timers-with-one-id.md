# The migration dropped timers that share a message id

- **Found by:** an independent model that tested the Remoting connector.
- **Symptom:** It moved 20 of 60 timers, and reported success.
- **Cause:** A timer was identified by topic, message id and attempt, but a client keeps the id when it sends a message again.
- **Fix:** The identity also has the born time, the wheel's slot and a hash of the body, and names a list of timers. An arrival removes one
  that was due. A rolled record replaces one with a lower roll count.
- **Test:** `PendingTimersTest`: all 7 cases failed without the fixes. The first case moves 60 of 60 from RocketMQ 5.5.1.
- **Elsewhere:** A late commit with the id of a moved timer was dropped, and a recall removed its siblings. Both have a case there.
- **Attempts and cost:** The delay level cannot be part of the identity, because `ScheduleMessageService.messageTimeUp` clears it.
