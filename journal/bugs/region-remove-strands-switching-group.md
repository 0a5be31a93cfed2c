# `standby remove` during a switchover left a broker group without a leader

- **Found by:** an independent model that tested the standby region.
- **Symptom:** One group's link failed during a switchover. `standby remove` succeeded, and that group never got a leader in either region.
- **Cause:** The controller took a switchover for finished once it had published its own nodes. The removal unlinked the replicas that had yet to stream the handover.
- **Fix:** After a switchover, a change that drops a standby node of a group is refused until a majority of the group's replicas in the primary region takes part in Raft. That covers `standby add --nodes`. A failover stays possible.
- **Test:** `RegionPlanScenarioTest#removalIsRefusedUntilEachGroupHasSwitchedOver`, `RegionSeedsTest`.
- **Cost:** Nothing records that a switchover has finished. So in an epoch that a switchover began, the change is also refused while a majority of a group is down for another reason.
