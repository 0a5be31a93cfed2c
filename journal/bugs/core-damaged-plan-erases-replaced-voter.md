# A damaged plan makes a replaced node erase its replica before its successor votes

- **Found by:** an independent model that tested the core.
- **Symptom:** After one flipped bit in `plan`, the node erased an intact replica at once, and the next failure stopped the group.
- **Cause:** A second erasure path: a peer's plan gave the node no group, and only the lost plan had named that of its replica.
- **Test:** `ReleaseScenarioTest#replacedVoterWithADamagedPlanVotesUntilItsSuccessorDoes`.
- **Fix:** That path is gone. The node keeps `plan-copy`, and restarts from it if a peer's plan names another group than its replica has. Without either file, a replaced node stops with the cause. A node without a plan is no available spare.
- **Wrong guess:** The directory's stored assignment was expected to name the group. It has only the cluster and the node, and the configured group may be outdated.
- **Cost:** One more small file. A new spare is available one probe later.
