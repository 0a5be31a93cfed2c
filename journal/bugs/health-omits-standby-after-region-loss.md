# Health advised `promote-survivor` after the loss of the primary region

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With the primary region down, `cluster health` and a standby node's console did not mention the standby, and advised a promotion, for which no replica ran.
- **Cause:** Health queried only the nodes of the topology, which are the primary's.
- **Fix:** If a group has no leader, health also queries the other region. Where a failover would be accepted, the cause names that region, the time up to which it has the group's data, and the command. A group that waits for its handover is no longer called empty.
- **Test:** `StandbyCommandTest#healthAdvisesAFailoverOnceThePrimaryRegionIsLost`.
- **Cost:** With a standby and silent nodes, such a check takes up to 4 s longer. The console shows the standby since [a later fix](console-omits-regions.md).
