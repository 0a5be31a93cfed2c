# A punctual burst of timers stopped all sends

- **Found by:** Alternating runs of `timer-burst`.
- **Symptom:** Sends waited for hundreds of milliseconds at the end of a burst whose timers were at most 2.5 s late.
- **Cause:** Admission compared the burst's duration with the 3 s that were meant for a timer's lateness. Followers prolonged the burst, since they applied all waiting fire commands in one poll.
- **Fix:** The firing lag is at most the first timer's lateness, and a poll fires a bounded count. [burst-pacing.md](../burst-pacing.md) has the measurements and costs.
- **Test:** `TimerBurstTest`. Its case with 3 million timers had passed, because virtual time ends that burst just before the limit.
