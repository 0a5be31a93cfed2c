# A broadcast lite-pull consumer could skip a child's inherited messages

- **Found by:** The design of [Remoting clients across splits](../remoting-growth.md).
- **Symptom:** The consumer is behind at a split. It commits in the parent, and restarts before it has committed in the child. The child then starts at that later offset.
- **Cause:** The parent continued once the child's first pull was served. A push consumer stores its start from an empty response, but a lite-pull consumer stores only offsets that it has polled.
- **Fix:** The parent also waits until the client's report (request 307) has an offset in each child, or the child's pulls have reached the split without a message.
  After 2 minutes, or at once for a 4.9.8 client, whose report has no offsets, a buffered message suffices: `DefaultLitePullConsumerImpl` polls all queues' responses in one order, and `commitAll` then includes it.
- **Elsewhere:** The parent of any broadcast consumer gave up after 2 minutes if a child was paused or missing from the route, which also skipped. It now waits, unless the client has sent no heartbeat. That case has no test.
- **Tests:** `OffsetSequenceTest#broadcastLitePullThatRestartsBeforeItPollsAChildSkipsNothing`, which failed without the fix, and `#broadcastLitePullNeedsNoCommitInAChildWithoutInheritedMessages`.
  `StoppedBroadcastTest#consumerGetsItsBacklogOnceAcrossTwoSplits` runs both stock versions, and found that a first attempt stalled 4.9.8 for the 2 minutes.
- **Cost:** The backlog from before a split waits for one commit, by default up to 5 s.
- **Second fix:** An application that committed single queues could still skip, after those 2 minutes or with 4.x. The parent now waits without a limit if the report has an offset in it.
  A 4.x client sends nothing at a commit. If its report has `autoCommit` off and the connection has not pulled the parent before the split, the child therefore starts at offset 0, which repeats its retained messages once.
  `StockRequestScenarioTest#broadcastParentWaitsForTheCommitOfALitePullConsumerInItsChild` and, with 4.9.8, `StoppedBroadcastTest#litePullConsumerThatCommitsOnlyTheParentsSkipsNothingInTheirChildren` failed without it.
- **Third fix:** Two skips remained. With 4.x and `autoCommit`, the parent continued after the child's first response, so a commit of the parent alone could pass messages that the application had not even polled.
  The parent now waits until all inherited messages are buffered. `poll` returns responses in their order, and with `autoCommit` a polled message counts as consumed, so a restart omits only consumed ones.
  A consumer without an offset in the parent is still served after 2 minutes, since it may never commit, but first the group's retry topic gets the attribute `uncommitted-children`. A later process of that group starts a child without an offset at 0.
  `StockRequestScenarioTest#parentWaitsUntilAClient4HasBufferedAllInheritedMessages` and `#litePullConsumerThatFirstCommitsOnlyTheParentSkipsNothingAfterARestart` failed without them. Both script the client's requests.
- **Not built:** Serving the parent unfiltered below the split would need no wait and no repetition, but a pull would have to merge the messages of all descendants, which can be in several groups.
