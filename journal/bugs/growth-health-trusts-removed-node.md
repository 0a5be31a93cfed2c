# `cluster health` trusted a removed node

- **Found by:** An independent model that tested growth.
- **Symptom:** Health exited with 0 while a group had no majority.
- **Cause:** `NodeConnector.fetchPlan` returned the plan of the first node that answered, and a removed node receives no further topology.
- **Fix:** It asks all given addresses, and then the nodes of the best plan, until no new address appears. The two callers that need the controller leader's plan ask only that node.
- **Test:** `TopologyRecoveryTest#viewIgnoresTheOutdatedPlanOfAReplacedNode`.
- **Cost:** See [the promotion bug](recovery-promotion-drops-added-group.md).
