# A failover can lose a message whose dead letter the standby lacks (open)

- **Found by:** a model that read the standby's interactions.
- **Symptom:** A consumer copies a failed message to its dead-letter topic in another group, and acknowledges the original. If only the acknowledgement reaches the standby, the consumer group has neither after a failover,
  although the message is older than the standby's lag. By reading, the same holds for a copy in the retry topic.
- **Cause:** The groups' standbys lag independently, and no acknowledgement waits for one.
- **Recovery:** `standby rejoin` delivers unshipped dead letters. If the old region is lost for good, the original is still in its topic, so reset the consumer group to before the failure.
- **Test:** `DeadLetterFailoverScenarioTest#messageWhoseDeadLetterIsUnshippedSurvivesAFailover` is expected to fail.

No fix is built. These were considered:

| Option | Obstacle |
|---|---|
| The leader delays its response to a batch with such a copy | A session's responses are ordered, so every later send of a shared producer would wait for the standby too |
| The consumer asks the copy's group to confirm its standby, and then acknowledges | It needs a new request, in the native client and both connectors. Without a timeout, a standby's outage stops the failing keys; with one, that outage still loses the message |
| A failover rewinds all subscriptions to the time of the standby that is furthest behind | It needs each subscription's progress at that time, which only the log has. This covers old clients and outages, so it is the best candidate |
