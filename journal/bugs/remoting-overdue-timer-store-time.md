# An overdue timer's store time changed for Remoting clients

- **Found by:** `StoppedBroadcastTest#pushConsumerSkipsNothingInANewBrokerGroup`, which is also its test. No release had the bug.
- **Symptom:** A new broadcast consumer got a moved queue's old messages.
- **Cause:** The fix of [growth-find-misses-overdue-timer](growth-find-misses-overdue-timer.md) also changed the documented store time. The test's
  timers thus seemed to be within the minute before the subscription.
- **Fix:** A Remoting client again sees a timer's due time as its store time.
- **Wrong guess:** That a query had overtaken the heartbeat. A trace showed that this does happen, but not in the failing queue. Such a pull now waits
  for the heartbeat and the older group's proof, instead of starting at the first message.
