# A search by time omits a message whose producer's clock was wrong

- **Found by:** A model that compared the manual with the promises.
- **Symptom:** `message find` shows a message with its producer's time, but a range around that time lacks it if that clock was ahead, or over a minute behind. A search without a range finds it.
- **Cause:** `QueueSearch` locates the range by the brokers' clocks, and then filters by the record's time.
- **Not fixed:** Scanning without the range would read every retained message, also from the object store. The group would have to record which parts of its log have such times,
  and a move would have to carry that along with the history.
- **Test:** `SearchClockScenarioTest` is expected to fail.
