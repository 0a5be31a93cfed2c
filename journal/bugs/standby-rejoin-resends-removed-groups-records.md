# A rejoin sent the shipped records of a removed group again (fixed)

- **Found by:** A model that ran the [history check](../history-check-0.4.md), in the second of two failovers.
- **Reported as:** `region-rejoin-repeats-timers-of-removed-group`.
- **Symptom:** If a group had been removed before the failover, `rejoin` sent its whole moved backlog again, behind later messages of the same keys. It also scheduled 8 of 16 timers again that the new primary had cancelled.
- **Cause:** A moved record is compared with the fork of the group that its id names. A removed group has none, which counted as "nothing was shipped".
- **Fix:** Such a record is compared by its copy's position, with the fork of the group that has it.
- **Rejected:** Counting all such records as shipped. The region plan does not travel in the logs, so it may lack a group whose last copies the standby lacks too.
- **Limit:** If such a record's second move was not shipped, it is sent again.
- **Test:** `RejoinAfterGroupRemovalTest`, which failed without the fix.
