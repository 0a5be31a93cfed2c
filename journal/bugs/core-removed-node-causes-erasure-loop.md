# While a removed node runs, a replaced node erases itself repeatedly

- **Found by:** an independent model that tested the core.
- **Symptom:** A replaced node erased its directory 20 times in 40 s, and never became a spare.
- **Cause:** After each erasure it accepted any peer's plan. The removed node's pre-votes came first, and its plan listed the node as a member. The simulator hid this, because it gave an erased node the newest plan instead of the sender's.
- **Test:** `RemovedNodeScenarioTest#releasedNodeRefusesThePlanOfARemovedNode`.
- **Fix:** The file `release-version` keeps the releasing topology version across the erasure, and the node refuses older plans of that cluster.
- **Elsewhere:** A directory that an operator has erased has no such file. It can take an outdated plan once; the controller then releases the empty replica, which writes the file.
- **Cost:** One synced file per release.
