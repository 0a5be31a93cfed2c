# An unavailable queue stopped a 4.x consumer's other queues

- **Found by:** `HomeGroupOutageTest` with client 4.9.8, which failed by chance. On three busy cores, its third run failed.
- **Symptom:** A push consumer that had started during a broker group's outage received nothing for over 70 s, also from a queue of a healthy group.
- **Cause:** Each rebalance queried the offset of the unavailable queue. The node waited for that group beyond the client's 5 s, so the client closed the connection. It does not fail the pulls on a connection that it closes itself,
  so each waited for its timeout of 30 s. The new connection's heartbeat caused the next rebalance, and the cycle repeated every 6 s. A failure within 5 s was no better, because the node then closed the connection: an older client takes an error for "no offset".
- **Fix:** A query fails after 4 s. An older subscribed consumer gets the offset -2, at which it starts no pull, as it already did for an announced queue. Its connection stays open.
- **Test:** `UnavailableOffsetScenarioTest`.
- **Wrong guess:** That the client kept pulling from a dead follower that the node had suggested.
- **Cost:** A query during an election of 4 to 5 s now fails, and the next rebalance repeats it. An older consumer without a heartbeat on its connection, or with assigned queues, still loses the connection.
