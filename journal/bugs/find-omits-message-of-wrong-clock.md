# A search by time omitted a message whose producer's clock was wrong

- **Found by:** A model that compared the manual with the promises.
- **Symptom:** `message find` showed a message with its producer's time, but a range around that time lacked it if that clock was ahead, or over a minute behind. A search without a range found it.
- **Cause:** `QueueSearch` located the range by the brokers' clocks with fixed margins, and then filtered by the record's time.
- **Fix:** From format version 5, apply records for each topic how far such records were ahead and behind (`TimeSkewTracker`), and a search widens its scan by that. Checkpoints and moves carry these bounds.
  Scanning without the range lost, because every search would read every retained message.
- **Tests:** `SearchClockScenarioTest`, also after a move, a split and a restart.
- **Cost:** Apply compares one more field of each record; its time was not measured. A search that starts before the latest such record's own time scans as much more as the topic's largest error,
  until those records and a moved queue's history have expired. One message that is dated far in the future thus makes each search by time in its topic scan from the start.
- **Open:** Messages that were stored before version 5 have no bounds, and only reading them all could give any. `#messageOfFormatVersion4IsInTheRangeOfItsOwnTime` is expected to fail.
  By reading, a pending timer is still found by its due time even if its producer dated it later.
