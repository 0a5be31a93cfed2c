# An unverified dead letter could reach any topic

- **Found by:** a model that read the documented limits of security.
- **Symptom:** With `--republish --unverified`, a consumer's forged dead letter was sent to a topic for which the consumer had no permission.
- **Cause:** The option skipped the check of the topic together with that of the content.
- **Fix:** On a secured cluster, the consumer group must subscribe to the topic that the letter names.
- **Test:** `InspectionAuthorizationTest.unverifiedDeadLetterReachesOnlyATopicOfItsGroup` failed without the fix.
- **What remains:** The content, in a topic that the group may read. The option exists for letters whose original has expired or is not named, so nothing is left to compare them with.
  `--republish` without it refuses them.
- **Cost:** A letter of a deleted subscription can be republished only after the group has subscribed again.
- **A second attempt at the content changed no code.** `InspectionAuthorizationTest#unverifiedDeadLetterCannotAddContentToATopicOfItsGroup` reproduces it, as an expected failure. The options, by reasoning:

  | Option | Why not |
  |---|---|
  | `--unverified` prefers an original that still exists | A forger names none, and `--republish` already does that |
  | The consumer signs the letter, or a hash of the original | The forger has the consumer's credential |
  | The option requires that the letter's author may send to the topic | Letters do not record their author, and most consumers have no such permission, so the option would refuse nearly all |
  | A node verifies each letter against its original when it is sent, and marks it | It would work for new letters, but adds a read from another group to the send, and a record flag. Existing letters would still need the option |
