# New clients that get a removed node's metadata never send

- **Found by:** an independent model that tested the core.
- **Symptom:** After all founders were replaced and removed, one started again. Up to 11 of 30 new clients failed with "a majority is unreachable", although all current members were configured.
- **Cause:** A client asked its configured servers only if no known node answered, and a removed node answered indefinitely.
- **Tests:** `RemovedNodeScenarioTest#newClientsLeaveTheMetadataOfARemovedNode` and `#removedNodeThatReachesTheClusterServesNoMetadata`.
- **Fix:** While a group has no leader, a client also asks its configured servers in turn, and keeps the highest version. For 0.4.0 clients, a node without a leader asks other nodes for their topology (`RemovalProbe`), and refuses metadata if a newer one lacks it.
- **Rejected:** Refusing metadata without a leader, since clients must start during an outage. Asking all servers at once, which multiplies every client's connections during each failover.
- **Failed first:** The rotation also tried the group's unreachable nodes, which exceeded the bound on connection attempts of `ProducerFailureTest#reliesOnTheRemainingReplicaToReportAnElection`.
- **Remaining:** A 0.4.0 client stays with a removed node that reaches no node of the cluster.
- **Cost:** During an outage, one connection per second from each client, and up to six status requests per second from each node without a leader.
