# A Remoting successor of a native consumer replayed part of a key

- **Found by:** An independent model that tested the clients.
- **Symptom:** Events 1 to 46 were followed by 61.
- **Cause:** Pulls ignore acknowledged ranges, but a commit inside one raised the watermark to its end.
- **Fix:** A commit above the watermark drops the ranges. From format version 4, [the pull that replays them](../remoting-positions.md) does that instead.
- **Test:** `SelfAssignmentTest#commitInsideAnAcknowledgedRangeDoesNotSkipItsRemainder`.
- **Elsewhere:** Ranges of gRPC consumers and of `dead-letter add` are treated alike.
- **Cost:** Format version 3. The rest of the range is delivered again, unless [the pulls omit it](remoting-after-native-leaves-gap.md).
