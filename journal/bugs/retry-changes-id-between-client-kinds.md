# A retry has another id if its group has changed its client library

- **Found by:** An independent model that tested moves between kinds of consumer.
- **Symptom:** A retry or a redelivered dead letter of a native consumer reaches a Remoting consumer with the id of its copy, and the reverse. Its topic, key, tag and body are right.
- **Cause:** `RocketMqMessage.fromNative` and `RocketMqCopies.findOrigin` each ignore the other kind's property for the original's id.
- **Fix:** Every copy records the original's native id in `pomelo.origin.message_id`, and both conversions read it. Only a message of a retry topic shows that id, so
  `mqadmin` still finds a dead letter by its own. A Remoting client's own copy gets it from the delivery's [`POMELO_ORIGIN`](../stock-redelivery.md).
- **Test:** `RetryIdTest`, whose first direction was an expected failure, and `RedeliveryTest#nativeConsumerSeesTheOriginalsIdInALetterThatFailedTwice`.
