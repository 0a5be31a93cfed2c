# A test gave stock clients a spare as a name server

- **Found by:** CI. `ReplacementHistoryTest` failed in its set-up, before any fault, with `RemotingConnectException`.
- **Cause:** The test listed the RocketMQ ports of all seven nodes, and the spare's is closed. Client 5.5.1 selects a name server at random, and `start` of a consumer throws if that one refuses the connection.
- **Evidence:** With three members and a spare in the list, 10 of 40 starts failed with that exception. Without the spare, none of 40 did.
- **Fix:** The test lists the nodes for which `cluster status` shows a `rocketmq_address`, and the manual says so. Its load, faults and assertions are unchanged.
- **Wrong guesses:** That a node counts as started before its RocketMQ port listens, and that the machine was overloaded. The first is true for a few milliseconds, but no node had just started.
- **Remaining:** A comment in `Node` assumed that the client tries its next name server. It does so only at its next query, so a start also fails while a listed member is down, as it does with RocketMQ.
