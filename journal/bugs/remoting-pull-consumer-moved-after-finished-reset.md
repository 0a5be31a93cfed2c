# After a finished reset, a pull consumer with its own offsets was moved forward

- **Found by:** An independent model that tested the clients.
- **Symptom:** Within 5 minutes of a reset, a new `DefaultMQPullConsumer` skipped 750 of 900 messages.
- **Cause:** A commit that followed no start of its client was refused, and the refusal moved the client to the group's offset.
- **Fix:** Once any consumer has confirmed the reset, a pull consumer may start below the group's offset.
- **Test:** `SelfAssignmentTest#pullConsumerCommitsALowerOffsetOfItsOwnAfterAConfirmedReset`.
- **Elsewhere:** Such a consumer above the group's offset is still moved back, which repeats messages. A reset that nobody has confirmed moves a running
  lite-pull consumer even if it has sought since, so that a reset can end a loop of seeks.
- **Cost:** The first fix admitted every lower commit, and thus [outdated ones](remoting-pull-consumer-commit-rewinds-to-zero.md).
