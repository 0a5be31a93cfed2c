# `dead-letter add` left an orderly Remoting consumer blocked

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** The listener kept failing on a dead-lettered message that lay above the committed offset, behind a filtered message or inside a batch.
- **Cause:** The command acknowledges a range above the watermark, and pulls ignored ranges.
- **Test:** `OffsetSequenceTest#orderlyConsumerSkipsADeadLetterAboveItsOffset` failed without the fix.
- **Fix:** After an operator's change, `GET_OFFSETS` also returns the ranges. The pulls that continue a push consumer's query omit them, and stay on that node.
- **Elsewhere:** Pull and lite-pull consumers got the message again. The pulls that continue their query now omit it too, and so do those that follow the move of a running consumer, which sends no query.
  `#restartedPullConsumerSkipsADeadLetterAboveItsOffset` and `#runningLitePullConsumerSkipsADeadLetterAboveItsOffset` failed without that.
- **Later cases:** A commit below the dead letter dropped its range, so a restart or a change of node brought it back. From format version 4, the log keeps [an operator's skips](../remoting-positions.md) apart from the ranges.
  `#consumerThatRestartsTwiceSkipsADeadLetterAboveItsOffset` failed before; see also `#repeatedCommitBelowADeadLetterDoesNotBringItBack` and `#deadLetterIsOmittedAfterASplitAndAMove`.
- **Cost:** One request to the leader for each pull before the dead letter.
- **No server can fix:** A lite-pull consumer returns a copy that it has prefetched. In 5.5.1, `PullTaskImpl.run` only logs `OFFSET_ILLEGAL`, `MQClientInstance.resetOffset` ignores this class, and only the application's `seek` clears the buffer.
  If the application then seeks to the message, it gets it: a retry and a requested replay are the same three requests, and a replay must [omit nothing](remoting-seek-omits-acknowledged-ranges.md).
