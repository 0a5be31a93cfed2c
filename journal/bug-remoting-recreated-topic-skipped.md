# A consumer kept its offsets for a topic that was created again

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** The new topic's first messages never arrived.
- **Cause:** Clients name a queue by topic name and number. An offset beyond the end was moved to the end, and any other was accepted.
- **Fix:** An invalid offset moves to the start. `ClientPositions` notices a replaced queue on each connection, and the leader refuses a push
  consumer's commit in an unstarted queue.
- **Test:** `OffsetSequenceTest#offsetOfADeletedTopicIsNotUsedInItsReplacement`, `SelfAssignmentTest#unstartedQueueRefusesAPushConsumersOffset`.
- **Elsewhere:** A topic that returns to a broker group takes the same path.
- **Cost:** One entry for each connection and queue. The leader's part needs format version 3.
- **After a reconnection, lite-pull:** A commit from a connection that has neither queried, sought nor read from 0 is marked as unverified, and a queue
  without a start refuses it (`OffsetSequenceTest#offsetOfADeletedTopicIsNotUsedAfterAReconnection`). The cost: a new group's consumer that seeks, and
  reconnects before its first commit, starts at 0.
- **After a reconnection, broadcast push:** The node asks when the consumer last finished a message of the queue. If that precedes all of the queue's
  messages by 1.5 s, it moves to 0 (`NewTopicBroadcastTest#reconnectedConsumerStartsAgainOnlyInAReplacedTopic`). Without these fixes, that test already fails at the
  consumer's start. The fix costs one request for each connection and topic.
- **Open:** A broadcast consumer that restarts, or uses lite-pull, is not noticed if the new queue is already longer than its offset.
  `LocalFileOffsetStore` keeps only topic, broker, number and offset, and a restart renews all times that the client reports. Only offsets that never
  repeat under one name would help, which needs the end of each deleted queue. That was not tried. By reading, a lite-pull commit that precedes its
  connection's first heartbeat and pull also still counts.
- **Test of the open case:** `OffsetSequenceTest#restartedBroadcastConsumerDoesNotUseTheOffsetOfADeletedTopic` is expected to fail.
