# A backup had an acknowledgement without its retry copy

- **Found by:** An independent model that tested recovery.
- **Symptom:** After a restore, 33 of 1,566 failed messages were never delivered.
- **Cause:** Each group's position was read at another moment.
- **Fix:** All leaders pause apply, and so all acknowledgements, until each has reported its position. The command repeats that if a pause expires or a leader changes.
- **Test:** `ConsistentCutTest`, `ApplyPauseTest`. The first version of the former passed without the fix; it needed a delay in front of one group.
- **Rejected:** Delaying only the requests that commit progress. That reorders the requests of a connection, and needs a list of them that every new request type must extend.
- **Cost:** With several groups, each backup delays acknowledgements by about one round trip, and by at most 1 s for each attempt. Leaders of release 0.2.0 cannot pause, so the backup fails unless their groups are idle.
