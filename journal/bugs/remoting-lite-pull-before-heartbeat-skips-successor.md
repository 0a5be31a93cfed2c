# A broadcast lite-pull consumer skipped a new queue before its first heartbeat

- **Found by:** `StoppedBroadcastTest#litePullConsumerSkipsNothingAcrossASplit`, in one run on a loaded machine.
- **Symptom:** After a split, a restarted consumer missed 21 of 40 messages: those of one broker group.
- **Cause:** A lite-pull consumer sends no heartbeat in `start()`, and none when its name server turns out to be its master. Without one, its first pull
  counted as that of a clustering consumer, and stayed at the queue's end.
- **Fix:** Such a pull counts as a broadcast consumer's, unless the connection has queried the group's offset or has sought.
- **Test:** `OffsetSequenceTest#broadcastLitePullBeforeItsHeartbeatStartsASuccessorAtItsBeginning`.
- **Elsewhere:** The start in a new topic uses the same condition. By reading, a lite-pull consumer whose master changes between its query and its
  first pull is still not corrected.
- **Cost:** Such a first pull of a successor waits for up to 3 s.
