# A forward reset could not pass a hung call in a sealed queue

- **Found by:** An independent model that tested the fixes of resets across a split.
- **Symptom:** `reset --queue 0 --to-offset 1` failed after 31 s, and stopped all other keys meanwhile.
- **Cause:** The fix of [growth-reset-runs-key-concurrently](growth-reset-runs-key-concurrently.md) also awaited the release of the sealed queue itself, although a member keeps a key serial across the grants of one queue.
- **Fix:** The suspension awaits only newer queues.
- **Test:** `SplitResetScenarioTest#forwardResetPassesAHungCallInTheSealedQueue`.
- **Elsewhere:** Redeliveries share the code.
- **Remaining:** A second hung call in a newer queue still makes the reset fail unchanged.
