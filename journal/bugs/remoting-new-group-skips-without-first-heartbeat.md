# A new group skipped the messages before a late first heartbeat

- **Found by:** A rerun of the reproducers on a loaded machine, in 1 of 8 groups.
- **Symptom:** Six messages that were sent after `start()` never arrived.
- **Cause:** A new group started at its first heartbeat, which `start()` omits while the scheduled one holds its lock.
- **Test:** `OffsetSequenceTest#newGroupStartsBeforeALateFirstHeartbeat` failed without the fix.
- **Fix:** `DefaultMQPushConsumerImpl.copySubscription` subscribes to the retry topic during `start()`, with the time as its version.
  The topics of a connection's first heartbeat count from that time, up to 35 s earlier.
- **Cost:** A client with a slow clock gets messages from up to 35 s before its start.
- **Elsewhere:** [Lite-pull consumers](remoting-lite-pull-skips-after-start.md).
- **Broadcast consumers, fixed:** They have no retry subscription. The start time in their report now counts if it is within 60 s of the heartbeat, or of a pull without one
  (`OffsetSequenceTest#broadcastConsumerThatFindsATopicLateOrSendsNoHeartbeatStartsAtItsStart`, which failed before). That costs a report for each connection and topic.
- **A clock that is ahead, fixed where it shows:** If the version is over 1 s in the future, the group starts 35 s before the heartbeat (`#newGroupWhoseClockIsAheadStartsBeforeALateFirstHeartbeat`, which failed before).
- **Proof for the rest** (apache/rocketmq 0f3e45a16f): `HeartbeatData`, the offset query and `consumerRunningInfo` state no present time, and `RebalanceImpl` adds a queue, whose pull time would, only after its offset query.
  So a client that started D before its heartbeat, with a clock that is X ahead, sends what an exact client sends that started D - X before it. Serving the first would give every new group
  35 s of messages from before its start. The loss is at most X, needs a queue of over 100,000 messages, and precedes the offset at which RocketMQ would start.
