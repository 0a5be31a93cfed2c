# Retries of a deleted topic reached a later topic with its name

- **Found by:** an independent model that tested combinations of features.
- **Symptom:** Native, gRPC and Remoting consumers received a message of the deleted topic.
- **Cause:** A retry recorded only its topic's name.
- **Fix:** It also records the id, and is skipped if the topic now has a higher one. Outdated metadata thus skips nothing.
- **Test:** `FailureCopyTest#retryOfADeletedTopicDoesNotReachALaterTopic`.
- **Elsewhere:** These have no id, and are still delivered: retries of earlier releases, redelivered dead letters, and the copy that a Remoting consumer sends itself after a failed send-back. Retries of a topic that is not created again are unchanged.
- **Cost:** One more property in each retry. Native consumers need the new client.
