# A rejoin duplicated timers after an interrupted one in the other direction

- **Found by:** An independent model that tested regions.
- **Symptom:** The new primary was lost during a rejoin, and the cluster failed back. The next rejoin sent the 39 copies of the first one, whose originals the cluster had.
- **Cause:** A handle was looked up only in the first column of the handle file.
- **Fix:** Either column counts. The cluster must still have the other handle's record.
- **Remaining:** The finder's script still finds 3 of 8,000 timers twice. They were probably stored without an acknowledgement, and so are not in the file; that is not verified.
- **Test:** `RejoinOutcomeTest#rejoinSendsNoCopyOfATimerThatTheClusterHas`, which failed without the fix.
