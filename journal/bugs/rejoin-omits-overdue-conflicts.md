# A rejoin omitted the conflict of a timer that was cancelled just after its due time

- **Found by:** An independent model that tested regions. Each of its three histories had one such timer.
- **Symptom:** 324 cancelled timers had fired in the new primary, and `conflicts` omitted 247.
- **Cause:** A cancellation that was logged after the due time counted as ineffective. It holds until the timer fires, a few milliseconds later.
- **Fix:** Such a cancellation is repeated unless the timer is among the fenced group's visible messages, which the rejoin reads anyway.
- **Rejected:** Comparing it with the fire commands. One of them fires only a part of a burst.
- **Limit:** A refused cancellation is listed too if its timer fired within 5 s before the fork, or has expired. An adoption reads only the backlog, so it omits these conflicts.
- **Test:** `RejoinOutcomeTest#rejoinListsExactlyTheCancelledTimersThatHaveFiredInTheNewPrimary`, which failed without the fix.
