# `standby add` through a rebuilt node made the empty region the primary

- **Found by:** an independent model that tested the standby region.
- **Symptom:** After a switchover and `standby remove`, a node was rebuilt and led the controller. `standby add` then left the whole cluster without leaders.
- **Cause:** Without a standby, nodes did not pass the region plan on. The rebuilt leader wrote a plan of epoch 0 with its own region first, which the other nodes merged with their epoch 1.
- **Fix:** The controller's leader revises the plan only after comparing it with a majority of the controller's nodes, and with all nodes that answer if it has none. From format version 5, nodes pass the plan on without a standby too. A command that finds no plan asks the other nodes, and returns only once a majority of the controller's nodes has its change.
- **Test:** `RegionPlanScenarioTest#rebuiltControllerLeaderAddsAStandby`, `#newNodesGetThePlanWithoutAStandby`, `RegionSeedsTest`.
- **Cost:** The first `standby add` takes one more round of requests, or 2 s if a node is down. Once a cluster has had a standby, each node keeps sending two small requests a second.
