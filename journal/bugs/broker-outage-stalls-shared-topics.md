# One group's outage stops expiry and starts at the latest in the others (open)

- **Found by:** the developer model that built [subscription copies](../subscription-copies.md), as a cost of that design.
- **Symptom:** While another group of a topic has no leader, the fully consumed topic reaches its quota and refuses sends. A new `startAtLatest()` consumer receives nothing.
- **Cause:** A consumer's start succeeds once one group has answered. A healthy group cannot distinguish a stopped group from one that is cut off with such a subscription,
  which needs the retained messages. Any rule that expires or skips them in the first case also does so in the second.
- **Tests:** `SharedTopicOutageScenarioTest.consumedTopicAcceptsSendsThroughoutTheOutage` and `PartialSubscriptionScenarioTest.firstStartAtTheLatestDeliversDuringAnOutage`, both expected failures.
- **Failed attempt:** `SubscriptionHorizon` ignored a group after 3 s without an answer. Both tests passed, but `messagesDoNotExpireBeforeAnUnreachableGroupHasReportedItsSubscriptions` failed,
  and `startThatNoOtherGroupCouldReportKeepsTheOrder` lost 5 of 10 messages.
- **Not built:** Requiring the controller, or a majority of the topic's groups, for each new subscription. Consumers could then no longer start during those outages, which the manual promises.
