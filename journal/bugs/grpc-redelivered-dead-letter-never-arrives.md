# A redelivered dead letter never reached a consumer of two topics

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** One of two redelivered messages circulated in the retry topic.
- **Cause:** `checkTopicSubscribed` passed the copy on before the node could route it to the other topic's polls.
- **Fix:** Embedded members accept the retries of all topics.
- **Test:** `RetryRoutingTest#retryWithANativeOriginReachesItsTopic`.
- **Elsewhere:** Retries that native members left take the same path.
- **Cost:** None.
