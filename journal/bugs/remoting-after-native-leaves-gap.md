# A Remoting consumer replayed what a native one had acknowledged, and left a gap (partly fixed)

- **Found by:** An independent model that tested changes of the client library, in two cases.
- **Symptom:** After a split, a key was handled as 1, 2, 3, 4, 1, 2, 5. If the Remoting consumer was killed before its first commit and the native one returned, it was 1 to 12, 1, 2, 13.
- **Cause:** A native consumer with a failing key leaves acknowledged ranges above the watermark. Pulls replayed them, while the successor queue, or the returning native consumer, continued behind them.
- **Fix:** From format version 3, `GET_OFFSETS` returns the ranges, so the pulls that continue a push consumer's offset query omit them, as they do [after `dead-letter add`](remoting-dead-letter-add-leaves-queue-blocked.md).
  A waiting pull of a sealed queue then ends after 1 s, so that the client's offset passes the omitted messages.
- **Test:** `AcknowledgedRangeTest` failed without the fix, with and without a split. Both of the finder's scripts pass with it.
- **Elsewhere:** The ranges of gRPC consumers are treated alike.
- **Cost:** The ranges in each response for such a queue. Its pulls stay on one node until they have passed them.
- **Remaining cases, by reading:** A commit above the watermark [drops the ranges](remoting-after-native-replays-part-of-key.md), so a consumer that restarts or rebalances between that commit and their end
  replays the rest, which in a sealed queue leaves the gap. `OffsetSequenceTest#consumerThatRestartsTwiceSkipsADeadLetterAboveItsOffset` shows that replay, and is expected to fail.
  Pull and lite-pull consumers replay the ranges, because omitting them [broke their seeks](remoting-seek-omits-acknowledged-ranges.md).
  A consumer that changes its node sends no query, and replays them too. A complete fix would load the ranges at each connection's first pull, and keep them at a commit; that was not tried.
