# A disabled consumer group with custom settings aborted the migration

- **Found by:** A model that read the command.
- **Symptom:** It failed with "consumeEnable=false is not supported". Nothing was lost.
- **Cause:** It copied the group's whole configuration, while a disabled group with default settings was not copied, and passed.
- **Fix:** The copy is enabled.
- **Test:** `MigrationScenarioTest#movesTheSettingsOfAConsumerGroup`, whose second case failed before.
