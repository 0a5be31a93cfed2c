# After an outage, one slow clock made Remoting timers arrive at once

- **Found by:** an independent model that tested disk and clock faults. All nodes crashed, and one returned first with its clock an hour behind. The
  sends that were waiting when the others returned had a delay of 30 minutes, and were delivered immediately.
- **Reported as:** `disk-restarted-slow-clock-fires-remoting-timers-early`.
- **Cause:** `ClockPoller` counted a poll that no peer had answered, and `MedianWallClock` then returned the local time.
- **Fix:** whatever adds a delay to the group's time waits until a majority of the clocks is known: delayed sends, and retries of both
  protocols. Checks of transactions wait too, and a first heartbeat waits for the running poll.
  [The design](../group-time.md) has the audit of the other reads.
- **Test:** `WrongClockScenarioTest.delayCountsFromTheMajorityAfterARestartOfAllNodes`, and the seeds of that class.
- **Cost:** a node that has read no peer's clock since its start [takes the time of another broker group](connector-survivor-relays-no-checks.md).
