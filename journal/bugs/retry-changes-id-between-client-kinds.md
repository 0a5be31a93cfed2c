# A retry has another id if its group has changed its client library

- **Found by:** An independent model that tested moves between kinds of consumer.
- **Symptom:** A retry or a redelivered dead letter of a native consumer reaches a Remoting consumer with the id of its copy, and the reverse. Its topic, key, tag and body are right.
- **Cause:** `RocketMqMessage.fromNative` and `RocketMqCopies.findOrigin` each ignore the other kind's property for the original's id.
- **Open, without an attempt:** By reading, the first also converts the letters that `mqadmin` finds by their own id, and the second supplies the original that a later redelivery is verified against.
- **Test:** `RetryIdTest`, which is expected to fail, shows the first direction.
