# An old primary deleted its unshipped cancellations on an almost empty disk

- **Found by:** An independent model that tested regions.
- **Symptom:** After a rejoin, 993 of 1,000 cancelled timers were pending. Only `unchecked_group_ids` warned.
- **Cause:** A rejoin reads the decisions from the log, which no live record retained. The primary kept no log for its standby, so that an absent one could not fill its disk.
- **Fix:** The standby counts as a lagging follower: the group keeps up to a tenth of `disk-budget` for it, unless it is short of space. A leader that does not know the standby's position, or is fenced, keeps what it has.
- **Limit:** Beyond that allowance, the group is still listed as unchecked. `RejoinOutcomeTest#timerStaysCancelledIfTheUnshippedLogIsIncomplete` is expected to fail.
- **Cost:** That disk space during a standby's outage. When the allowance runs out, a follower that lags at that moment needs a snapshot.
- **Test:** `StandbyTest#unshippedLogStaysWithinTheAllowanceOfALaggingFollower`, which failed without the fix.
