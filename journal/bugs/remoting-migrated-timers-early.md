# Migrated timers arrived early

- **Found by:** an independent model that tested the Remoting connector.
- **Symptom:** Timers with a relative delay were up to 0.9 s early.
- **Cause:** `TIMER_OUT_MS` is rounded down to the slot.
- **Fix:** A relative delay ends at the slot's end.
- **Test:** `PendingTimersTest.relativeDelayIsRoundedUp`. The first case has 0 of 20 early.
- **Elsewhere:** Delay levels and absolute times were exact.
- **Attempts and cost:** Such a timer is now up to `timerPrecisionMs` late.
