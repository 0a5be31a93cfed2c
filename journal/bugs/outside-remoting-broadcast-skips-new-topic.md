# A broadcast consumer skipped a new topic's first messages

- **Found by:** An independent model that tested the released package.
- **Symptom:** Messages before the client's next rebalance never arrived.
- **Cause:** The client starts each queue at its end, which was corrected only for successors.
- **Fix:** A push consumer's first pull at that end is moved to the time of its subscription.
- **Test:** `OffsetSequenceTest#broadcastConsumerStartsAtItsHeartbeat`.
- **Elsewhere:** This also covers sends just after `start()`. Lite-pull consumers now get the same correction, unless they seek.
- **Wrong guess:** The same correction for a new consumer's successor queues was removed when `SubscriptionChangeTest` got older messages, so these
  still start at their ends. The test failed without it too. The likely cause, inferred from a passing run's trace: the query for the end of a queue
  that had just been removed failed, so the consumer did not seem new. That query now returns 0.
- **Cost:** One search for each started queue.
- **Without a heartbeat:** A client sends none to a broker group that has none of its topics yet. If a queue's messages are all from the last 60 s,
  the node asks the client when its consumer was created (`ConsumerReport`, request 307). The time of the client's last pull corrects a fast clock.
  `NewTopicBroadcastTest#consumerThatPrecedesItsTopicReceivesAllMessages` and `OffsetSequenceTest#broadcastConsumerOfANewTopicStartsAtItsStartTime` test this.
  The latter got no message in one run with this fix, while nodes stalled for over 2.5 s, and in one of two with an earlier attempt; 172 further runs passed.
  Unconfirmed: a stalled node answers with only the corrected offset, which the test now follows as a client does.
- **An unreachable broker group:** A consumer that started during a group's outage skipped that group's messages until its first heartbeat there. If no earlier
  heartbeat of the connection lacked the topic, and the report shows that the consumer already reads it in another broker group, the consumer's start now counts.
  `OffsetSequenceTest#broadcastConsumerThatReachesABrokerGroupLateStartsAtItsSubscription` failed without this. It costs one report for each connection and topic,
  and can deliver the messages between a consumer's creation and its subscription.
- **A topic that is found late, fixed:** A client that found the topic over 60 s after its first message started at its heartbeat. It now starts at that message if the consumer is older,
  unless an earlier heartbeat of the connection lacked the topic (`OffsetSequenceTest#broadcastConsumerThatFindsATopicLateOrSendsNoHeartbeatStartsAtItsStart`, which failed before).
- **Limit:** In that case it starts at its heartbeat. `MQClientInstance.prepareHeartbeatData` lists subscriptions whether or not they have a route, so the application had not yet subscribed.
