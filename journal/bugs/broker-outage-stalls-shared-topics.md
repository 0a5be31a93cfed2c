# One group's outage stops expiry and starts at the latest in the others

- **Found by:** the developer model that built [subscription copies](../subscription-copies.md), as a cost of that design.
- **Symptom:** While another group of a topic has no leader, the fully consumed topic reaches its quota and refuses sends. A new `startAtLatest()` consumer receives nothing.
- **Cause:** A consumer's start succeeds once one group has answered. A healthy group cannot distinguish a stopped group from one that is cut off with such a subscription,
  which needs the retained messages. Any rule that expires or skips them in the first case also does so in the second.
- **Tests:** `SharedTopicOutageScenarioTest.consumedTopicAcceptsSendsThroughoutTheOutage` and `PartialSubscriptionScenarioTest.firstStartAtTheLatestDeliversDuringAnOutage`.
- **Failed attempt:** `SubscriptionHorizon` ignored a group after 3 s without an answer. Both tests passed, but `messagesDoNotExpireBeforeAnUnreachableGroupHasReportedItsSubscriptions` failed,
  and `startThatNoOtherGroupCouldReportKeepsTheOrder` lost 5 of 10 messages.
- **Fix:** [Subscriptions are controller metadata](../subscription-metadata.md), so either the controller or the topic's groups can confirm them. Creating one needs the controller.
- **Limit:** Expiry still stops while both the controller and a group of the topic are unreachable, for the reason above. With two groups, one of them hosts the controller's majority.
