# A Remoting consumer replayed what a native one had acknowledged, and left a gap

- **Found by:** An independent model that tested changes of the client library, in two cases.
- **Symptom:** After a split, a key was handled as 1, 2, 3, 4, 1, 2, 5. If the Remoting consumer was killed before its first commit and the native one returned, it was 1 to 12, 1, 2, 13.
- **Cause:** A native consumer with a failing key leaves acknowledged ranges above the watermark. Pulls replayed them, while the successor queue, or the returning native consumer, continued behind them.
- **Fix:** From format version 4, a commit keeps the ranges, and [the leader decides each pull](../remoting-positions.md) that continues no earlier one. It either omits them, or first drops them in the log.
- **Earlier attempt:** At format version 3, only the pulls that continue a push consumer's offset query omit the ranges, and its first commit drops them. A restart, a change of node, or a pull consumer replayed the rest.
- **A failure by chance:** `AcknowledgedRangeTest` once received `failing, created, shipped` from a 4.9.8 consumer. No log was kept. That is the gap of a sealed queue whose ranges are not omitted,
  and the earlier attempt omitted nothing if the offset query preceded the first heartbeat (`OffsetSequenceTest#pushConsumerOmitsAcknowledgedRangesAfterAQueryBeforeItsHeartbeat`).
- **Tests:** `AcknowledgedRangeTest`, `OffsetSequenceTest#pushConsumerOmitsAcknowledgedRangesAfterACommitAndAtAnotherNode`, `#litePullConsumerOmitsAcknowledgedRangesUntilItSeeks` and `QueuePositionModelTest`.
- **Elsewhere:** The ranges of gRPC consumers are treated alike.
- **Cost:** One request to the leader for each pull before the ranges' end.
