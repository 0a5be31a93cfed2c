# An earlier reset undoes a paused lite-pull consumer's seek

- **Found by:** An independent model that tested stock consumers, once.
- **Symptom:** The consumer sought after a reset to the latest, and received nothing.
- **Cause:** A reset is announced at the next pull, which for a paused consumer is that of its seek.
- **Fix:** A client validates each seek with a range query. If the leader has answered that query at a log position after the reset's, the seek's pull confirms the reset, and is served. That needs format version 4.
- **Test:** `OffsetSequenceTest#pausedLitePullConsumerKeepsASeekThatFollowsAReset` failed without the fix, and so did `#litePullConsumerKeepsASeekThatFollowsAnUnnoticedReset`.
- **Where the reset still prevails:** Over a seek above its offset, which repeats messages but skips none (`#forwardSeekDoesNotSkipTheReplayOfAReset`); over the third seek in a row to one offset,
  so that it ends a loop of retries (`#resetEndsALoopOfSeeks`); and over a seek to the client's present pull offset, which looks like a failed one (`#failedSeekDoesNotUndoAReset`).
- **Elsewhere:** Push consumers cannot seek. A `DefaultMQPullConsumer`'s range query [is no seek](remoting-range-query-undoes-restore.md).
- **Cost:** None known.
- **Earlier attempt:** The node compared its own times, and so knew only the resets that it had made. A refused commit said neither when a change was made nor [whether it was a `dead-letter add`](remoting-lite-pull-retry-undoes-dead-letter.md).
