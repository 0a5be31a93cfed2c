# Concurrent checks deadlocked a Java gRPC producer with two cores

- **Found by:** an independent model that tested gRPC clients. After 96 to 131 checks, sends and `close()` did not return.
- **Cause:** `ProducerImpl.onRecoverOrphanedTransactionCommand` can wait for `EndTransaction` on the thread that delivered the check, whose pool has
  one thread for each core. Each stream can block one thread, and three or four streams carried checks.
- **Fix:** `CheckStreamElection` gives a producer's checks of a topic to one stream, at the lowest node id whose stream answers pings. A node without
  an elected stream grants the leaders no credits.
- **Rejected:** one outstanding check for each node still blocks three threads. A preference of the leaders for one node would starve the producers
  that do not use that node.
- **Open:** a client with one core, and nodes that reach the client but not each other.
- **Test:** `CheckStreamTest`.
- **Cost:** a frame. A node with gRPC producers pings them and queries the nodes with lower ids twice a second. A new producer's first check comes
  about 1 s later.
