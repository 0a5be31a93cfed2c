# With stable addresses, `remove-group` cut stock clients off at once

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** About 1.5 s after the removal, HAProxy had no node for the removed group's addresses. Until the clients' next route query, selector sends failed, and timers were up to 49 s late.
- **Cause:** The proxy's check demanded a majority of the node's own broker group. A removed group has none, but its nodes only forward.
- **Fix:** `ProxyCheck` passes a node whose group has handed over all its shards, once it knows of the removal and for 3 s after its last contact with a majority. A follower loses its leader before it learns why. Such a node also passes while it stops, because `--directory` stops all three together.
- **Elsewhere:** A removed node claimed the address of every node that the topology lacks, which the failing check had hidden. It now serves only its own group's, since a client before 4.9.5 would read another broker's queues.
- **Tests:** `RemovedGroupScenarioTest#nodesPassEveryProxyCheckDuringAndAfterTheRemoval`, seen failing before, and `StableAddressGroupsTest#removedGroupServesOnlyItsOwnAddresses`.
- **Rejected:** Other groups' nodes as last backups. A node cannot tell which address a connection has used, so it could not refuse the clients that name no broker.
- **Cost:** The proxy leaves a cut-off node of a drained group after 4 s instead of 1.5 s, and never leaves a removed node that still answers.
