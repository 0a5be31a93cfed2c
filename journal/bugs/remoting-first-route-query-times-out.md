# A node's first route query could outlast the client's timeout

- **Found by** a failure of `UnreachableLeaderTest`, and measured by an independent model that read that test's change.
- **Symptom:** On a busy machine, a consumer with a timeout of 1 s failed to start. The first query also came close to the default of 3 s.
- **Cause:** The first connection loaded the adapter's classes and initialized the JSON library, on the adapter's thread.
- **Fix:** When the node opens its ports, a background thread creates and discards an adapter with a closed runtime, and serializes a route.
- **Rejected, by reading:** Starting the real adapter then. Every node would poll the metadata, and its first route could be 10 s old.
- **Test:** `AdapterPreloadTest`, seen failing before. It checks loaded classes, because a duration depends on the load.

A raw client that was already running queried each node of a new cluster five times. The nodes shared four cores with other tests, at a load average of 41 to 55 on 32 cores.
Each row is one run, and has the two followers.

| Build | First query | CPU time of the adapter's thread in it | Later queries |
|---|---|---|---|
| Package of bacf884c | 2,369 and 2,425 ms | 822 and 816 ms | 7 to 77 ms |
| The same without its AOT cache | 2,842 and 2,861 ms | 857 and 916 ms | 3 to 116 ms |
| With the fix, without the cache | 807 and 1,021 ms | 212 and 224 ms | 12 to 245 ms |

The leader had already initialized the JSON library for `/health`, and showed no gain: 1,395, 876 and 2,130 ms, with 449, 293 and 332 ms of CPU time.

- **Cost:** Every node with a RocketMQ port does that work at its start, about 0.7 s of CPU time by the difference above. Resident memory differed less than between nodes.
- **Remaining:** The first query still loads about 190 classes. With the fix and without its `startAdapters`, `UnreachableLeaderTest` exceeded its 1 s in its only run, under that load.
  The gRPC adapter and its self-signed TLS still load at their first connection; that was not measured.
