# A region that had missed two failovers was not fenced

- **Found by:** an independent model that tested the operator's tools, on real processes.
- **Symptom:** after a third region had replaced the first and taken over, the first answered new clients with stale metadata, and sent Raft messages to its successor's nodes.
- **Cause:** both regions were the plan's `first`, and the fence followed from the parity of the latest failover alone.
- **Fix:** a failover also fences each node that it does not list. Such a node keeps its own peers, directs commands to the primary, and bootstraps no standby node.
- **Test:** `RegionHistoryTest.regionIsFencedAfterAFailoverToItsSuccessor`.
