# An abandoned `DELETE_TOPIC` deleted a later topic of the same name

- **Found by:** A model that read the code. Two cluster runs did not show it; a developer reproduced it in the simulator by delivering the request late.
- **Symptom:** A topic disappeared with its acknowledged messages. An earlier deletion of that name had been refused, or had failed and been repeated.
- **Cause:** The request named the topic only by its name. The controller remembers the operation ids of successful changes only, and a repeated command has a new one.
- **Fix:** The client first looks up the topic's id, and sends it. From format version 3, the controller keeps a topic with another id, and answers `TOPIC_EXISTS`.
- **Test:** `StaleChangeScenarioTest#staleRefusedDeletionKeepsANewTopic` and `#staleDeletionOfARepeatedCommandKeepsANewTopic`; `ControllerTest#deletionOfAnEarlierTopicIsRefusedFromFormatVersion3`.
- **Elsewhere:** The Remoting adapter uses the same client. [Changes of subscriptions](client-stale-progress-change-applied.md) are fenced.
- **Limit:** Clients of release 0.2.0 send no id. By reading, the other metadata changes, such as `ALTER_TOPIC`, can still take effect after their command has failed.
- **Cost:** One metadata lookup for each deletion. If the controller is unreachable during it and the broker's copy lacks the current topic, the deletion is refused and must be repeated.
