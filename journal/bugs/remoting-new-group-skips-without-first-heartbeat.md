# A new group skipped the messages before a late first heartbeat

- **Found by:** A rerun of the reproducers on a loaded machine, in 1 of 8 groups.
- **Symptom:** Six messages that were sent after `start()` never arrived.
- **Cause:** A new group started at its first heartbeat, which `start()` omits while the scheduled one holds its lock.
- **Test:** `OffsetSequenceTest#newGroupStartsBeforeALateFirstHeartbeat` failed without the fix.
- **Fix:** `DefaultMQPushConsumerImpl.copySubscription` subscribes to the retry topic during `start()`, with the time as its version.
  The topics of a connection's first heartbeat count from that time, up to 35 s earlier.
- **Cost:** A client with a slow clock gets messages from up to 35 s before its start.
- **Elsewhere:** [Lite-pull consumers](remoting-lite-pull-skips-after-start.md).
- **Remaining cases, not tried:** A client's clock that is ahead shortens the correction. Broadcast push consumers have no retry subscription.
