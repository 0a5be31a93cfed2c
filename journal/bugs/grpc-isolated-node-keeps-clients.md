# An isolated node kept its gRPC clients

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** During a partition, half of the simple consumers got no timer, and FIFO sends failed.
- **Cause:** The node answered heartbeats and polls, and a client leaves only a connection that fails.
- **Fix:** `IsolationMonitor` closes the connections after 8 s without a reachable leader of any broker group, and refuses new ones for 2 s.
  It closes those of simple consumers after 3 s, if its own replica knows no leader.
- **Test:** `IsolatedNodeTest`.
- **Elsewhere:** A node that reaches only some groups' leaders keeps its clients.
- **Cost:** While no group has a majority, clients are disconnected every 10 s, and simple consumers twice as often. A node with gRPC clients sends three status requests a second.
