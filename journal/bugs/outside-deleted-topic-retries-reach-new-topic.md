# Retries of a deleted topic reached a later topic with its name

- **Found by:** an independent model that tested combinations of features.
- **Symptom:** Native, gRPC and Remoting consumers received a message of the deleted topic.
- **Cause:** A retry recorded only its topic's name.
- **Fix:** It also records the id, and is skipped if the topic now has a higher one. Outdated metadata thus skips nothing.
- **Test:** `FailureCopyTest#retryOfADeletedTopicDoesNotReachALaterTopic`.
- **Elsewhere:** These have no id, and are still delivered: retries of earlier releases, and redelivered dead letters, which an operator asks for. Retries of a topic that is not created again are unchanged.
- **Cost:** One more property in each retry. Native consumers need the new client.
- **A Remoting consumer's own copy:** It got the id from the controller, which was the new one if the topic was already replaced, or none after 0.5 s. Each delivery now has
  the property [`POMELO_ORIGIN`](../stock-redelivery.md), which the client copies (`FailureCopyTest#consumersOwnCopyOfADeletedTopicDoesNotReachALaterTopic`). That costs about 50 bytes and the topic's name for each message.
