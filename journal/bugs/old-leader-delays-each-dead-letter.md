# A leader of 0.4.0 delayed each dead letter and retry by 2 s

- **Found by:** An independent model that tested [the wait for the standby](failover-loses-unshipped-dead-letter.md), which caused it.
- **Symptom:** After a rollback of the nodes, a running consumer's failing key advanced by one message in 2 s.
- **Cause:** The client remembered that the group has a standby, and took the old leader's refusal of its query for "not shipped yet".
- **Fix:** That refusal ends the wait.
- **Test:** `StandbyWaitTest`, which failed without the fix.
