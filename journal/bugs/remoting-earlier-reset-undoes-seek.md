# An earlier reset undoes a paused lite-pull consumer's seek (partly fixed)

- **Found by:** An independent model that tested stock consumers, once.
- **Symptom:** The consumer sought after a reset to the latest, and received nothing.
- **Cause:** A reset is announced at the next pull, which for a paused consumer is that of its seek.
- **Fix:** A client validates each seek with a range query. If that query follows a `resetOffsetByTime` through the same node, the seek's pull confirms the reset, and is served.
- **Test:** `OffsetSequenceTest#pausedLitePullConsumerKeepsASeekThatFollowsAReset` failed without the fix.
- **Where the reset still prevails:** Over a seek above its offset, which repeats messages but skips none (`#forwardSeekDoesNotSkipTheReplayOfAReset`); over the third seek in a row to one offset,
  so that it ends a loop of retries (`#resetEndsALoopOfSeeks`); and over a seek to the client's present pull offset, which looks like a failed one (`#failedSeekDoesNotUndoAReset`).
- **Elsewhere:** Push consumers cannot seek. A `DefaultMQPullConsumer`'s range query [is no seek](remoting-range-query-undoes-restore.md).
- **Cost:** None known.
- **Remaining case:** The node notices a reset by the `pomelo` command, or through another node, only when the leader refuses a commit, which a client sends every 5 s.
  Such a reset still undoes a seek, since the refusal says neither when it was made nor [whether it is a `dead-letter add`](remoting-lite-pull-retry-undoes-dead-letter.md). `#litePullConsumerKeepsASeekThatFollowsAnUnnoticedReset` is expected to fail.
