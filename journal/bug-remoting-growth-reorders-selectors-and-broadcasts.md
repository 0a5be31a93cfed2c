# Growth breaks the order of selectors and of broadcast consumers (open)

- **Found by:** The design of queue splits; both cases are reproduced by their tests.
- **Selectors:** `SelectMessageQueueByHash.select` takes its argument modulo the route's size, and sends only the resulting queue. Until all producers have
  the new route, one argument reaches two open queues. The node never sees the argument, so it cannot order them. `__SHARDINGKEY` avoids this.
- **Broadcast consumers:** They read a successor beside its predecessor. They take no lock that could wait, and commit nothing
  (`LocalFileOffsetStore`). Polling each client's offsets with request 221 before serving a successor might work for push consumers, and was not tried.
- **Reused queue numbers:** See [remoting-recreated-topic-skipped](bug-remoting-recreated-topic-skipped.md).
- **Tests:** `OffsetSequenceTest#selectorKeepsItsQueueWhileProducersHaveDifferentRoutes` and `#broadcastConsumerGetsAKeysMessagesInOrderAcrossASplit`
  are expected to fail.
