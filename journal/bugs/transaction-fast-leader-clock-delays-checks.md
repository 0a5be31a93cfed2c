# A leader with a fast clock checked new transactions only once a minute

- **Found by:** an independent model that tested disk and clock faults. With the leader's clock an hour ahead, a committed message arrived after 93 s instead of 48 s.
- **Reported as:** `disk-fast-leader-clock-delays-checks`.
- **Cause:** `CheckSender` subtracted an entry's timestamp, which is the majority's time, from the leader's own.
- **Fix:** ages end at `BrokerContext.getGroupTimeMs`. So do the metrics of the oldest transaction and of timer lateness.
- **Test:** `WrongClockScenarioTest.fastLeaderChecksANewTransactionEvery15Seconds`.
- **Cost:** that time trails by up to one Raft heartbeat, and so do the ages.
