# New clients that get a removed node's metadata never send

- **Found by:** an independent model that tested the core.
- **Symptom:** After all founders were replaced and removed, one started again. Up to 11 of 30 new clients failed with "a majority is unreachable", although all current members were configured.
- **Cause:** A client asked its configured servers only if no known node answered, and a removed node answered indefinitely.
- **Tests:** `RemovedNodeScenarioTest#newClientsLeaveTheMetadataOfARemovedNode` and `#removedNodeThatReachesTheClusterServesNoMetadata`.
