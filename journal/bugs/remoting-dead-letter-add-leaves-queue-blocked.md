# `dead-letter add` left an orderly Remoting consumer blocked (partly fixed)

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** The listener kept failing on a dead-lettered message that lay above the committed offset, behind a filtered message or inside a batch.
- **Cause:** The command acknowledges a range above the watermark, and pulls ignored ranges.
- **Test:** `OffsetSequenceTest#orderlyConsumerSkipsADeadLetterAboveItsOffset` failed without the fix.
- **Fix:** After an operator's change, `GET_OFFSETS` also returns the ranges. The pulls that continue a push consumer's query omit them, and stay on that node.
- **Elsewhere:** Pull and lite-pull consumers got the message again. The pulls that continue their query now omit it too, and so do those that follow the move of a running consumer, which sends no query.
  `#restartedPullConsumerSkipsADeadLetterAboveItsOffset` and `#runningLitePullConsumerSkipsADeadLetterAboveItsOffset` failed without that.
- **Cost:** Two bytes in each response, and the ranges. One request to the leader when a pull consumer follows a reset.
- **Remaining cases:** A consumer that commits an offset below the dead letter, and then restarts, gets it again. `#consumerThatRestartsTwiceSkipsADeadLetterAboveItsOffset` is expected to fail.
  A commit replaces the ranges, and keeping them would bring back [a partial replay of a key](remoting-after-native-replays-part-of-key.md). By reading, a consumer that changes its node before it has passed the message gets it too.
  A lite-pull consumer also returns a copy that it has prefetched, because no request clears its buffer, and any consumer that seeks to the message gets it.
