# A Remoting search by key returned duplicates or nothing after remove-group

- **Found by:** An independent model that tested stock clients.
- **Symptom:** After `remove-group`, `queryMessage` returned each message twice while two brokers had one master. When a later rebalance gave the removed broker to another group, 11 of 20 keys returned "no message" until the client's next route query.
- **Cause:** `QUERY_MESSAGE` names no broker, and a client sends it to the master of each broker in its route. The node answered each for all brokers that it served then, so it repeated a broker that shares the master, and omitted one that the client's older route still had there.
- **Wrong guess:** The requests are equal, so no fix seemed possible. But their count is that of the client's brokers at this node: it sends all on one connection before it waits.
- **Fix:** A node that serves several brokers of the topic, or has in the last 2 minutes, collects equal requests for 200 ms. If there is one for each broker, `SearchScopes` gives each one broker. With any other count, each response is complete by itself.
- **Tests:** `RemovedBrokerSearchScenarioTest`. Its first version sent the two requests in turn on two connections, as no client does, and which no node can tell from two searches.
- **Remaining:** A route from before the drain, or threads that send an equal search at once, still get duplicates. Such threads get a partial result if the requests that arrive together happen to number the brokers, as with two threads whose route has one of two brokers here. A node that had no client when a broker left it omits that broker for an older route.
- **Cost:** 200 ms for each search at such a node.
