# The migration dropped a consumer group's FIFO setting

- **Found by:** An independent model that tested the migration.
- **Symptom:** A migrated gRPC FIFO group handled 36 of 40 keys out of order, without any fault.
- **Cause:** The command never read `SubscriptionGroupConfig`, from which gRPC consumers get their order and their retry policy.
- **Fix:** It copies each moved group's settings at its start, so that a refusal comes early, and again at the switch. Defaults are not copied, and FIFO wins if brokers disagree.
- **Test:** `MigrationScenarioTest#movesTheSettingsOfAConsumerGroup`, which failed without the fix.
- **Elsewhere:** The attempt limit and the retry policy were lost too. The operator creates the topics, with their settings.
