# A name server returned the route from before a finished split

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** An operator stopped the applications, raised a topic's queue count, and started a producer with a selector 2 s later, as the manual advises. Its first route had the old count, and the next, 30 s later, the new one. 83 of 304 messages were reordered.
- **Cause:** Routes came from the adapter's cached metadata, which is up to 1 s old while it has clients, and up to 10 s otherwise.
- **Fix:** Each route query first updates that cache from the node's own replica.
- **Rejected:** Updating it only on an idle node. The test also fails on a node with clients.
- **Test:** `RouteFreshnessScenarioTest`.
- **Cost:** One local request for each route query, not measured. A node whose replica lags, or is cut off from the controller, still returns the older route.
