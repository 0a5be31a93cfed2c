# A Remoting search by key returns duplicates or nothing after remove-group

- **Found by:** An independent model that tested stock clients.
- **Symptom:** After `remove-group`, `queryMessage` returns each message twice while two brokers have one master. When a later rebalance gives the removed broker to another group, 11 of 20 keys returned "no message" until the client's next route query.
- **Cause:** `QUERY_MESSAGE` names no broker, and a client sends it to the master of each broker in its route. `OffsetTables` answers for all brokers that the node serves now, so it repeats a broker that shares the master, and omits one that the client's older route still has there.
- **Fix:** Open. The requests for two brokers are identical and arrive on one connection, so the node cannot tell which of them to answer.
- **Test:** `RemovedBrokerSearchScenarioTest` is expected to fail. It shows the duplicates, and not the omission.
