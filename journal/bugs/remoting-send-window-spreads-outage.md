# A healthy group refused Remoting sends while another was silent

- **Found by:** An independent model that tested producers. [The send window](remoting-heavy-producer-starves-light-one.md) caused it; no release has it.
- **Symptom:** With one group paused, half of a connection's sends to the other failed.
- **Cause:** A stored timer filled the window until its response, which waited 1 s for the silent nodes.
- **Fix:** A send leaves its window once the shared producer has its outcome.
- **Elsewhere:** A half message without a key now counts toward the window of the group that its call id selects.
- **Test:** `RemotingFuzzTest#storedTimersLeaveTheSendWindowBeforeTheirResponses` finds 16 of 24 timers stored without the fix.
  `SendSchedulerTest#storedSendLeavesItsWindowBeforeItsResponse` fails if the callback has no effect, but not if the adapter never runs it.
