# Growth breaks the order of selectors, and broke that of broadcast consumers

- **Found by:** The design of queue splits; both cases are reproduced by their tests.
- **Selectors:** `SelectMessageQueueByHash.select` takes its argument modulo the route's size, and sends only the resulting queue. Until all producers have
  the new route, one argument reaches two open queues. The node never sees the argument, so it cannot order them. `__SHARDINGKEY` avoids this.
  `SelectorSplitTest#selectorKeepsItsOrderAcrossASplit` is expected to fail, and passes with a sharding key.
- **Broadcast consumers:** They read a successor beside its predecessor, because their locks exclude nobody, and they commit nothing.
- **Fix:** At a pull of a successor, the node asks for the consumer's report (request 307). If the consumer is orderly, `BroadcastHandover` withholds
  the messages until the reported offsets have passed all predecessors, and those of a key with an open transaction until its decision.
- **Tests:** `OrderlyBroadcastTest#consumerOfTheBacklogGetsEachKeyInOrder`, which failed without the fix, and
  `OffsetSequenceTest#broadcastConsumerGetsAKeysMessagesInOrderAcrossASplit`.
- **Elsewhere:** Concurrent and lite-pull consumers have no promise of order, and do not wait. Neither does a client whose report has another format.
  For reused queue numbers, see [remoting-recreated-topic-skipped](remoting-recreated-topic-skipped.md).
- **Cost:** One report for each connection and split topic, and more while a successor waits. An orderly broadcast consumer's successors also wait
  while a predecessor's broker group is down. The first pull at a sealed queue's end returns after 0.5 s, because the client notes its offset only then.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** A move keeps the route's queues, and so a selector's order (`ShardMoveTest`). A changed queue count still remaps selectors, as in RocketMQ: the node never sees the argument, so no design can order it. Broadcast consumers: `OffsetSequenceTest#broadcastConsumerGetsAKeysMessagesInOrderAcrossASplit`.
