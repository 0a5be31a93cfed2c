# A returning old primary disabled a cluster that was restored at its standby's addresses

- **Found by:** an independent model that tested the operator's tools, on real processes.
- **Symptom:** the restored nodes stored the original's region plan, became its standby, and refused all clients for good.
- **Cause:** a node without a plan took the role that any plan with the cluster's id gave its address.
- **Fix:** a node without a plan, whose topology has a restore generation other than that of the plan's failover, does not adopt a plan that is sent to it. It asks the nodes of its own topology, and adopts theirs.
  No node of a restored cluster has the original's plan. A standby replica is exempt, since its topology names the other region.
- **Test:** `RegionHistoryTest.restoredClusterIgnoresThePlanOfTheOriginal`, and `restoredClusterGetsAStandbyOfItsOwn` for the other direction.
- **Rejected:** comparing the plan's revision time with the restore's. The old primary revises its plan as soon as it sees the new directory ids, and a group's restore also begins a generation.
- **Cost:** such a node gets its first plan one round trip later. The check ends once the restored cluster has a plan of its own, because a plan does not name its restore generation.
