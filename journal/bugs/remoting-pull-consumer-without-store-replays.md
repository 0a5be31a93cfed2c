# A pull consumer that bypasses its offset store can replay part of a key

- **Found by:** The fix for [consumers that use the store](../remoting-positions.md#wrong-guesses).
- **Symptom:** A `DefaultMQPullConsumer` commits only with `updateConsumeOffsetToBroker`. It reconnects, and a reset or `dead-letter add` has passed its offset. It is served below the watermark until its next commit
  is refused, and so repeats some of a key's messages, and not the later ones. Nothing is lost.
- **Why no fix exists:** Until that commit, its requests and its offset table equal those of a tool that reads the group's history, which must be served. The test runs both and expects different answers.
- **Test:** `PullConsumerScenarioTest#reconnectedConsumerWithItsOwnOffsetsFollowsAResetBeforeItsFirstCommit` is expected to fail.
