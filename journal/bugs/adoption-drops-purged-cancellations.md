# An adoption did not repeat the cancellations that the group had purged

- **Found by:** An independent model that tested recovery.
- **Symptom:** 85 of 85 moved timers that the adopted group had cancelled were pending in the restored cluster.
- **Cause:** The adoption took the cancellations from the group's schedule, from which a purge drops them after 10 s. A rejoin reads them from the log.
- **Fix:** Both use `DecisionReplay`. An adoption takes only cancellations from the log, which also has the decisions that were refused. If the log has lost its beginning, `omissions` says so.
- **Rejected:** Cancelling each timer of the group's keys that the group lacks. The group cannot tell which ones were sent after the restore.
- **Cost:** The command reads the whole log of a group that has taken part in a move. Not measured.
- **Test:** `AdoptionCommandTest#purgedTimerStaysCancelled`, which failed without the fix.
