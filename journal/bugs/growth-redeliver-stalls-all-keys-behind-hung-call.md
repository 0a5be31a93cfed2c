# A hung call made a redelivery stop all keys

- **Found by:** An independent model that tested the fixes of resets across a split.
- **Symptom:** Other keys' timers were 26 s late.
- **Cause:** The fix of [growth-reset-runs-key-concurrently](growth-reset-runs-key-concurrently.md) kept the subscription suspended while it waited up to 30 s for a call.
- **Fix:** The first attempt ends after 2 s. The command then waits without a suspension until the revoked queues are released, and tries again with a longer timeout.
- **Test:** `SplitResetScenarioTest#redeliveryBehindAHungCallDelaysNoTimerOfAnotherKey`.
- **Elsewhere:** Resets share the code.
- **Remaining:** By reading, if a slow call returns and another is running at the next attempt, that attempt can delay timers by over 5 s.
