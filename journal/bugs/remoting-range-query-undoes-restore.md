# A pull consumer that called `minOffset` skipped messages after a restore

- **Found by:** An independent model that tested the clients. No release had the bug.
- **Symptom:** A running `DefaultMQPullConsumer` kept its old offset, and skipped 50 of 100 new messages.
- **Cause:** The fix of [remoting-seek-after-old-reset-skips](remoting-seek-after-old-reset-skips.md) took any first pull after a range query for a seek,
  which confirmed the reset that a restore leaves.
- **Fix:** Above the group's offset, only a lite pull counts as a seek, and not in a restored group's queue whose reset is unconfirmed.
- **Test:** `OffsetSequenceTest#rangeQueryOfAPullConsumerDoesNotUndoAReset`, which shows the same mistake with an operator's reset.
- **Cost:** In a restored group, a new lite-pull consumer's forward seek loses against an unconfirmed reset, and repeats messages.
