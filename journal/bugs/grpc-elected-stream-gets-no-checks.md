# A producer with two connections to one node got no checks

- **Found by:** the model that fixed the gRPC connector, after `OrderFlowTest#javaClientRunsTheOrderFlow` had waited 70 s for a check.
  The client logged none in that run. The cause was found by reading, and then reproduced with the test below.
- **Symptom:** An open transaction blocked its key although its producer was connected and had a checker.
- **Cause:** The node elects one stream of each client, but used only streams whose connection had carried a half message or a decision. A Java producer sends nothing through the connection
  of the route's readable queue. If that stream was elected, and another of the client's connections led to the same node, no stream met both conditions. The other nodes deferred to that node.
- **Fix:** The node prefers a known checker among the elected streams, and otherwise uses all of those.
- **Test:** `CheckStreamTest#checksArriveIfTheHalfMessageUsedAnotherConnectionToTheNode`.
- **Elsewhere:** The same happened if a node's only known checker was elected on another node; its other producers then got no check. The Remoting adapter has no election.
- **Cost:** None.
