# A requested replay omitted what a native consumer had acknowledged

- **Found by:** An independent model that tested the fix of [the gap after a native consumer](remoting-after-native-leaves-gap.md), which caused it. No release has it.
- **Symptom:** A native consumer failed offset 0, and acknowledged 1 to 30. `seekToBegin`, a pull from `minOffset` after `fetchConsumeOffset`, and `resetOffsetByTimestampOld` then replayed 2 of 32 messages.
- **Cause:** Every offset query made the pulls omit the acknowledged ranges, and a seek to the watermark looks like the pull that continues the query. A tool's commit at the watermark kept the ranges.
- **Fix:** Only push consumers, which cannot seek, omit the ranges, unless an operator has changed the queue's progress. A tool's commit at the watermark drops them. That needs format version 3, so `GET_OFFSETS` returns no ranges below it.
- **Test:** `PullConsumerSeekTest#seekReplaysWhatANativeConsumerHasAcknowledged` and `SelfAssignmentTest#onlyAToolsCommitAtTheWatermarkDropsTheAcknowledgedRanges` failed without the fix.
- **Elsewhere:** `resetOffsetByTime` already dropped the ranges.
- **Second case:** After a reset or `dead-letter add`, a seek to exactly the watermark still omitted the ranges. Now a pull that follows a range query never resumes, and a lite-pull seek omits nothing
  (`OffsetSequenceTest#seekToTheGroupsOffsetOmitsNothingAfterADeadLetter`; [design](../remoting-positions.md)).
- **Cost:** A seek makes the ranges unacknowledged. `DefaultMQPullConsumer` still omits the operator's dead letters above the watermark, because its retry and its replay are the same request.
