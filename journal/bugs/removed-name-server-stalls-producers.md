# A removed node that reached no current node routed Remoting producers to itself

- **Found by:** an independent model that tested the fix for [new clients of a removed node](core-removed-node-blocks-new-clients.md).
- **Symptom:** The three founders of a group were lost in turn, replaced by spares that were added after each loss, and removed. One then started again. Of 18 new 5.5.1 producers that listed it and all members as name servers, 4 and 3 in two runs got "group 0 has no reachable leader" or a timeout. In the longer run, three recovered after 61 s, and one not within 70 s. Nothing was lost.
- **Cause:** `RemovalProbe` asks only the nodes of the stored topology, which are all gone. `RouteService` answered with a route although the node had never reached a leader, and a stock client keeps a name server that answers.
- **Fix:** Until its adapter has reached another node or has seen a leader, a node closes the connection of a route query. The client then selects another name server.
- **Rejected:** Closing it whenever the node is isolated. The connection also carries pulls, for which client 4.x would wait 30 s after each outage of a majority.
- **Test:** `RemovedNodeScenarioTest#removedNodeThatReachesNoNodeRoutesNoProducerToItself`, seen failing before.
- **Cost:** A client gets no route from a node that has been alone since its first client connected.
