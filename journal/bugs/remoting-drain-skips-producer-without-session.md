# A stopping node did not drain for a producer that had only its route

- **Found by:** an independent model that tested clients and connectors. 30 of 60 sends failed after a clean stop.
- **Cause:** a node drained only for its own connections, although other nodes had named it in routes.
- **Fix:** a node that any adapter has probed for a route drains while a Remoting client is connected to any node. It starts its adapter for that if
  necessary.
- **Test:** `RoutedClientDrainTest`.
- **Cost:** with any Remoting client in the cluster, each such node takes the whole drain time to stop. Without one, it takes about 0.75 s longer.
