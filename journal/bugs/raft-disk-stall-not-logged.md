# A stall of all disks left no log line

- **Found by:** a developer model that [traced late timers](../late-timers.md).
- **Symptom:** While all three disks were blocked for 7.7 s, timers waited, and no node logged anything.
- **Cause:** A stall was logged only as the reason of a handover, which needs a follower with a working disk.
- **Fix:** Each replica logs a warning when its log write has waited for 1 s.
- **Test:** `SlowDiskScenarioTest.stallOfAllDisksIsLoggedAndTimersArriveAtItsEnd`, seen failing before. After a stall of 8 s, all timers arrive within 2 s.
- **Unchanged:** Timers still wait during the stall. Firing assigns offsets, which must be durable on a majority before a consumer sees them, so a group without two working disks has no majority.
