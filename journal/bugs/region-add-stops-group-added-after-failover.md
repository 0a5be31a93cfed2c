# `standby add` stopped each broker group that was added after a failover

- **Found by:** an independent model that tested the standby region.
- **Symptom:** After `failover`, `remove`, `add-group` and `standby add`, the added group's replicas were learners for good. Its messages could not be read.
- **Cause:** Any replica with a term below the failover's repeated the failover once it got the region plan. The plan has no directory ids for a group that was added later, so its voters matched no replica.
- **Fix:** A replica that takes part in Raft fails over only if the failover names its directory. This also spares a group that is restored from an older backup. [The decision](../region-plan.md) has the details.
- **Follow-up errors:** Such a group keeps its low terms. Its handover must not carry the failover's term, or a replica that misses it never becomes a standby. `rejoin` must not compare it with a group of the same id that the old primary has added.
- **Test:** `RegionPlanScenarioTest`, `RegionSeedsTest`.
- **Cost:** In this situation, `standby add` is refused until the upgrade to format version 5 is finalized, because a node of release 0.4.0 still has the bug. A group that 0.4.0 has stopped is not repaired.
