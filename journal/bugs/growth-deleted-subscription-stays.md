# A subscription without queues could not be deleted

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** `consumer-group list` still showed it after a successful `delete`.
- **Cause:** A join with an old layout created it in a group that had no queue of the topic, which a deletion does not ask.
- **Fix:** From format version 3, such a join skips the topic, and the raise to that version removes the existing ones.
- **Test:** `ProgressTest#joinCreatesNoSubscriptionToATopicWithoutLocalQueues`.
- **Elsewhere:** A reset could create one too, and is refused. Copies between groups already checked this.
