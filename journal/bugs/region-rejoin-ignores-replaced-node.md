# `standby rejoin` ignored the nodes and groups that only the old primary knew

- **Found by:** an independent model that tested the standby region.
- **Symptom:** A spare replaced a node of the cut-off primary, and led its group. After the failover, `rejoin` reported that the group had no leader. If that primary had added a group, `rejoin` succeeded without that group's messages.
- **Cause:** The failover's plan has the old primary's nodes as the standby last knew them. Both the command and the fenced nodes used that list.
- **Fix:** A fenced node keeps its own topology, and reports it to queries. The commands take the fenced region's nodes from the newest such report, also for a failover back. The end of the fence makes those nodes the standby.
- **Test:** `RejoinAfterTopologyChangeTest`.
- **Limit:** A fenced node of release 0.4.0 reports no topology, so the plan's list applies to it.
