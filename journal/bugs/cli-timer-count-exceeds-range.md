# `timer count` counted timers just outside its range

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With ends that are not whole seconds, it counted 20 timers where `timer list` showed 10.
- **Cause:** The broker counted each bucket that overlaps the range. A bucket has at least one second, and 1,000 s for distant timers.
- **Fix:** The leader reads the references of the buckets that contain an end of the range, for one request at a time.
- **Test:** `CommandSafetyTest.timerCountExcludesTheRestOfASecond`, which failed with "timers in the range ... but was: 2".
- **Elsewhere:** The console still requests whole buckets with their bounds, so that a refresh reads no file.
- **Cost:** Up to two buckets are read in each group. The time for large buckets was not measured.
