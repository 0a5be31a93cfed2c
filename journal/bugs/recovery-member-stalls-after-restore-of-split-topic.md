# A member stalled after the restore of a split topic

- **Found by:** An independent model that tested recovery.
- **Symptom:** The member owned its queues, and received 0 of 200 messages. A producer's sends were refused with "the topic was deleted".
- **Cause:** The member adopted only rising layout versions, and the broker took an unknown queue for that of a deleted topic.
- **Fix:** The member adopts any different layout, and leaves a broker group that the restore removed without an error. From format version 3, the broker answers
  `QUEUE_SEALED` for an unknown queue of an earlier restore generation, so the producer routes again.
- **Test:** `RestoreScenarioTest#clientsReturnToTheLayoutOfTheBackup`.
- **Elsewhere:** A model that read the code found that one new layout in a join disables the check for reused topic ids. The member now drops lost topics before it adopts a layout;
  see `RestoreScenarioTest#memberWithANewLayoutDoesNotJoinTheTopicThatReusesALostId`.
