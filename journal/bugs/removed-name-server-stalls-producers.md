# A removed node that reaches no current node routes Remoting producers to itself (open)

- **Found by:** an independent model that tested the fix for [new clients of a removed node](core-removed-node-blocks-new-clients.md).
- **Symptom:** The three founders of a group were lost in turn, replaced by spares that were added after each loss, and removed. One then started again. Of 18 new 5.5.1 producers that listed it and all members as name servers, 4 and 3 in two runs got "group 0 has no reachable leader" or a timeout. In the longer run, three recovered after 61 s, and one not within 70 s. Nothing was lost.
- **Cause, by reading:** `RemovalProbe` asks only the nodes of the stored topology, which are all gone. `RouteService` answers with a route although the node has never reached a leader, and a stock client keeps a name server that answers.
- **Proposed fix:** Close the connection of a route query in that state, so that the client selects another name server.
- **Test:** `RemovedNodeScenarioTest#removedNodeThatReachesNoNodeRoutesNoProducerToItself` is expected to fail. It partitions the removed node from the cluster and checks its route, without a stock client. Its control without the partition passes.
