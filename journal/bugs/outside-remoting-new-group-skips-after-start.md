# A new group skipped messages sent after `start()`

- **Found by:** An independent model that tested the released package.
- **Symptom:** In a long queue, the first messages after `start()` never arrived.
- **Cause:** The subscription was dated at its first lock or commit, not at the heartbeat.
- **Fix:** A session dates each declared topic, and `FirstOffsets` uses the earliest date.
- **Test:** `OffsetSequenceTest#newGroupStartsAtItsHeartbeatAndLitePullMayStartEarlier`.
- **Elsewhere:** `DefaultLitePullConsumerImpl.consumeFromWhere` always reports the last offset, so a lite-pull consumer of the whole history was
  started at the subscription time. It now chooses, and that time is only its upper bound.
- **Cost:** One search for each new queue.
