# A consumer kept its offsets for a topic that was created again

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** The new topic's first messages never arrived.
- **Cause:** Clients name a queue by topic name and number. An offset beyond the end was moved to the end, and any other was accepted.
- **Fix:** An invalid offset moves to the start. `ClientPositions` notices a replaced queue on each connection, and the leader refuses a push
  consumer's commit in an unstarted queue.
- **Test:** `OffsetSequenceTest#offsetOfADeletedTopicIsNotUsedInItsReplacement`, `SelfAssignmentTest#unstartedQueueRefusesAPushConsumersOffset`.
- **Elsewhere:** A topic that returns to a broker group takes the same path. Open: a lite-pull or broadcast consumer that also reconnects is not
  noticed if the new queue is already longer than its offset.
- **Cost:** One entry for each connection and queue. The leader's part needs format version 3.
- **Test of the open case:** `OffsetSequenceTest#offsetOfADeletedTopicIsNotUsedAfterAReconnection` is expected to fail.
