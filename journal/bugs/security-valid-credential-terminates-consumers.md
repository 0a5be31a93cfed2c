# A group that had just elected a leader called a valid credential wrong

- **Found by:** an independent model that tested security.
- **Symptom:** After a rotation during an outage, 14 of 32 consumers terminated.
- **Cause:** The refusal was final once the replica had caught up with its own group, before that had the controller's changes.
- **Fix:** With several groups, it stays retryable for 5 s more.
- **Test:** `AccountTest.unknownSecretIsFinalOnlyOnceTheGroupHasHadTimeToAskTheController`.
- **Elsewhere:** The nodes of an added group take the same path.
- **Attempts and cost:** A wrong credential takes up to 5 s to fail after an outage. By reading, a group that keeps its leader but reaches
  neither the controller nor another group still refuses a newer secret finally.
