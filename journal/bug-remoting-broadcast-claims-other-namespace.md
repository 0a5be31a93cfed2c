# A broadcast consumer claimed its topic for another namespace

- **Found by:** An independent model that tried to break the fix of namespaces. Its script was lost, and the symptom was reproduced again.
- **Symptom:** With broadcast consumers of two namespaces in one process, the first namespace came to own the second's topic.
- **Cause:** Broadcast consumers keep the instance name `DEFAULT`, so they share one `MQClientInstance`, whose `NamespaceRpcHook` states the first one's
  namespace in every request. A route query claimed its topic for that namespace, and a heartbeat its groups.
- **Test:** `NamespaceTest#broadcastConsumersOfOneProcessKeepTheirOwnNamespaces`.
