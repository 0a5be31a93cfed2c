# An unverified dead letter could reach any topic

- **Found by:** a model that read the documented limits of security.
- **Symptom:** With `--republish --unverified`, a consumer's forged dead letter was sent to a topic for which the consumer had no permission.
- **Cause:** The option skipped the check of the topic together with that of the content.
- **Fix:** On a secured cluster, the consumer group must subscribe to the topic that the letter names.
- **Test:** `InspectionAuthorizationTest.unverifiedDeadLetterReachesOnlyATopicOfItsGroup` failed without the fix.
- **What remains:** The content, in a topic that the group may read. The option exists for letters whose original has expired or is not named, so nothing is left to compare them with.
  `--republish` without it refuses them.
- **Cost:** A letter of a deleted subscription can be republished only after the group has subscribed again.
