# A pull consumer's commit rewound its group to 0

- **Found by:** An independent model that tried to break the fixes of Remoting consumers. Its script was lost, and two cases with that symptom were reproduced again.
- **Symptoms:** A new group's `DefaultMQPullConsumer` committed an offset of its own, and was moved to 0. After a confirmed forward reset, a former owner's
  last report set the group's offset to 0.
- **Causes:** A subscription with a version, as `addRegisterSubscriptions` makes it, was taken for that of a lite-pull consumer with the offset of a deleted topic.
  And after a confirmed reset, every lower offset counted as the application's choice.
- **Tests:** `ClientOptionTest#pullConsumerWithARegisteredSubscriptionCommitsItsOwnOffset` and `OffsetSequenceTest#reportOfAFormerOwnerDoesNotUndoAForwardReset`.
  Both failed without the fixes. `#newPullConsumerKeepsItsOwnOffsetAfterAConfirmedReset` guards the case that had led to the second cause.
- **Fixes:** A deleted topic's offsets are now [recognized by their value](remoting-recreated-topic-skipped.md), so the first rule is gone. A one-way report
  after a reset counts only if its client has a start. A connection's first pull below the group's offset is such a start, once the reset is confirmed.
- **Elsewhere:** A commit that awaits its response is the application's choice, and still counts.
- **Cost:** One request to the leader at a pull consumer's first pull of a queue, unless it has queried the group's offset.
- **Third case:** Five minutes after the confirmation, any pull consumer's commit counted. From format version 4, [no time window applies](../remoting-positions.md) (`SelfAssignmentTest#pullConsumerNeedsNoStartOnceTheReplayIsCommitted`).
