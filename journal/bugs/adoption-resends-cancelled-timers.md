# An adoption sent timers again that the restored cluster had cancelled

- **Found by:** An independent model that tested recovery.
- **Symptom:** About 100 of 200 cancelled timers were delivered or pending again, and the command exited with 0.
- **Cause:** `ClusterRecords` searched the cluster for each moved record. A search finds no timer after its purge, and no expired message, so those counted as missing.
- **Fix:** The cluster has had every record that its group stored after that group's last handover. Only an earlier one is still searched. If such a timer is not found, it is sent, and `omissions` counts it.
- **Wrong guess:** That what the cluster has had needs no sending. It [lost a backlog](adoption-drops-expired-backlog.md).
- **Rejected:** Trusting the record ids alone. A group that has handed a shard over to the adopted one has issued the ids, but dropped the timers.
- **Limit:** A rebalance between the restore and the adoption makes all earlier records uncertain again.
- **Test:** `AdoptionCommandTest#purgedTimerStaysCancelled`, which failed without the fix.
