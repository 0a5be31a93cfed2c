# A client before 4.9.5 was served another broker's queue

- **Found by:** An independent model that tested stock clients.
- **Reported as:** `stock-old-client-reads-other-brokers-queue`.
- **Symptom:** After `remove-group`, `add-group` and `rebalance`, a 4.9.4 consumer's pulls of `group-1` were served from `group-0`. It committed that queue's offset in its own, and 200 of 440 messages reached no consumer.
- **Cause:** A request without a broker name was refused only while the node served two brokers. The client's route still led there after another group had taken the broker over.
- **Fix:** Before a name server leads such a client to a substitute group, it stores the pair in the metadata (`BrokerSubstitutions`). The group then refuses for as long as the topic has queues on two brokers that were ever routed to it.
- **Elsewhere:** A route can also be newer than the substitute's metadata, which an idle node refreshes only every 10 s. The first such route now waits for 2 s, and a node refreshes at its first connection, before it answers a consumer without a broker name.
- **Rejected:** A refusal for 30 s assumes the default route interval. A field that the controller sets at each change of placement needs format version 5, and would also refuse in clusters whose old clients never had such a route.
- **Tests:** `StaleRouteScenarioTest`. Three of its cases failed without the fix, among them seeded removals.
- **Cost:** The refusal is permanent, also after `remove-group --cancel`; client 4.9.5 ends it. The first route of each pair needs the controller.
- **Remaining, by reading:** A substitute group that is cut off from the controller does not learn of the pair. A name server of 0.4.0 stores none, and deleting the topic that has the attribute drops it until the next such route.
