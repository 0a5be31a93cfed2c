# A consumer started without a subscription to a topic whose group it could not reach

- **Found by:** An independent model that tested the core.
- **Symptom:** A new consumer of two one-queue topics started while it could not reach the group of one. That topic got no subscription, and 40 of 40 later messages expired.
- **Cause:** A join named the topics outside the joined group only for a start at the latest, and the leader ignored them otherwise.
- **Fix:** The join names them for every start, and the leader has the controller create their subscriptions with that start.
- **Test:** `IsolatedGroupScenarioTest#startSubscribesToATopicWhoseGroupTheConsumerCannotReach`.
- **Limit:** It needs the new client and the new leader. A client of release 0.4.0 does not name these topics, so no node can know them.
- **Cost:** Without the controller, a start fails if any of its topics lacks a subscription. Before, it could return with the other topics.
