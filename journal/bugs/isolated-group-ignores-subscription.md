# An isolated broker group expired the messages of a subscription that it did not know

- **Found by:** An independent model that tested the core.
- **Symptom:** A consumer started on two one-queue topics while the group of one was cut off from it and from the controller. That group expired 40 of 40 later messages.
- **Cause:** Without the controller, a leader confirmed its subscriptions with the topic's other groups, of which there were none. But a join in any group can create a subscription to the topic.
- **Fix:** Without the controller, the leader confirms them with all other groups.
- **Test:** `IsolatedGroupScenarioTest#isolatedGroupRetainsMessagesForASubscriptionThatAnotherGroupHasCreated`.
- **Rejected:** Failing the start until one of the topic's groups has applied the subscription. A repeated start finds it in the table, and cannot tell it from an old one, so one group's outage would keep existing consumers from restarting.
- **Cost:** While the controller and any group are both unreachable, a topic without a queue in that group now stops expiring too. Topics with the default queue count did already.
