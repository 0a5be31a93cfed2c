# A restored group that started first acknowledged sends, and then deleted them

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** A group that started before the controller acknowledged 53 sends into queues that had been removed after the backup. All were lost, and the cluster reported no fault.
- **Cause:** A group may serve without the controller because it never forgets a seal that it has confirmed. A restore breaks that premise.
- **Fix:** Each new restore generation of a group, also after a promotion or a noticed rollback, needs a confirmation from the controller's leader (`MetadataConfirmation`).
  A controller that is itself recovering gives none, since a stopped group may have later versions. Until then, the group serves only its metadata, which that controller may need.
- **Test:** `RestoreScenarioTest#restoredGroupAcknowledgesNoSendToARemovedQueue`, with an intact and with a restored controller.
- **Elsewhere:** The refusal also covers queues that are only sealed (key order) and recreated topics. A restored node accepted deleted credentials
  (`RevocationTest#restoredGroupRefusesCredentialThatWasDeletedAfterItsBackup`). Retention pauses too, because a lost change may have extended it; that has no test.
  A group that skipped from an open queue to its removal refused the waiting sends as "the topic was deleted"; it now sends them to the successor.
- **Rejected:** A confirmation by another broker group, which may itself be restored, or behind a seal that this group has confirmed.
- **Second case:** At format version 2, only the first leader refused, and its successor lost the send (`RestoreScenarioTest#restoredGroupOfFormatVersion2AcknowledgesNoSendToARemovedQueue`).
  Every replica now remembers the requirement. The leader logs the confirmation as a metadata update without changes, which release 0.2.0 ignores.
- **Limit:** Nodes of release 0.2.0 keep their behavior: such a leader serves at once, and such a controller confirms while it is still recovering.
  At format version 2, a send that waited for a removed queue is still refused, since that is a command's effect.
- **Cost:** Availability: after a restore or a promotion of the controller, restored groups wait until every group has reported or been abandoned. One command and one checkpoint section.
