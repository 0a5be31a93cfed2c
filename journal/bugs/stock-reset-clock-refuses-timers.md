# A node whose clock was over a year behind refused every timer of RocketMQ clients

- **Found by:** an independent model that tested disk and clock faults. Each delayed send failed with "delay is 63073800001 ms, above the limit".
- **Reported as:** `disk-reset-clock-refuses-all-stock-timers`.
- **Cause:** the due time came from the median clock, but `SendRelay` and the connector's native producer checked its limit against the local one.
- **Fix:** both use the group's time, which also dates the forwarded messages. Until that is known, only the leader checks the limit.
  `SendAge` uses it too: after a pause, it refused the sends of each new connection for 2 s.
- **Test:** `WrongClockScenarioTest.clockThatIsYearsBehindRefusesNoTimer`.
