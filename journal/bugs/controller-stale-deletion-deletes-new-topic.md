# An abandoned `DELETE_TOPIC` deleted a later topic of the same name

- **Found by:** A model that read the code. Two cluster runs did not show it; a developer reproduced it in the simulator by delivering the request late.
- **Symptom:** A topic disappeared with its acknowledged messages. An earlier deletion of that name had been refused, or had failed and been repeated.
- **Cause:** The request named the topic only by its name. The controller remembers the operation ids of successful changes only, and a repeated command has a new one.
- **Fix:** The client first looks up the topic's id, and sends it. From format version 3, the controller keeps a topic with another id, and answers `TOPIC_EXISTS`.
- **Test:** `StaleChangeScenarioTest#staleRefusedDeletionKeepsANewTopic` and `#staleDeletionOfARepeatedCommandKeepsANewTopic`; `ControllerTest#deletionOfAnEarlierTopicIsRefusedFromFormatVersion3`.
- **Elsewhere:** The Remoting adapter uses the same client. [Changes of subscriptions](client-stale-progress-change-applied.md) are fenced.
- **Second case:** A late `ALTER_TOPIC` gave a new topic of the same name a retention of one minute, or undid a later change, and a late `CREATE_TOPIC` brought a deleted topic back.
  Each operation id now names the metadata version that its sender knew, and from format version 4 apply refuses it if `ChangeHistory` has a later change of the same topic name, credential name, node, or of the groups.
  A sender that still runs repeats it on the new version. `StaleChangeScenarioTest#staleAlteration...` and `#staleCreation...` failed before; see also `ChangeHistoryTest`.
- **Rejected:** An expected topic id in each request, which orders no two changes of one topic. One expected version for all metadata, with which concurrent creations would refuse each other.
  A new frame around each request, which a controller of 0.3.0 would refuse during the upgrade.
- **Limit:** Clients of release 0.3.0 name no version. `ADD_GROUP` and `ABANDON_GROUPS` need none: a group id is used once, and an abandonment names exactly the awaited groups.
- **Cost:** One metadata lookup for each deletion. If the controller is unreachable during it and the broker's copy lacks the current topic, the deletion is refused and must be repeated.
