# A pull consumer's commit rewound its group to 0

- **Found by:** An independent model that tried to break the fixes of Remoting consumers. Its script was lost, and two cases with that symptom were reproduced again.
- **Symptoms:** A new group's `DefaultMQPullConsumer` committed an offset of its own, and was moved to 0. After a confirmed forward reset, a former owner's
  last report set the group's offset to 0.
- **Causes:** A subscription with a version, as `addRegisterSubscriptions` makes it, was taken for that of a lite-pull consumer with the offset of a deleted topic.
  And after a confirmed reset, every lower offset counted as the application's choice.
- **Tests:** `ClientOptionTest#pullConsumerWithARegisteredSubscriptionCommitsItsOwnOffset` and `OffsetSequenceTest#reportOfAFormerOwnerDoesNotUndoAForwardReset`.
