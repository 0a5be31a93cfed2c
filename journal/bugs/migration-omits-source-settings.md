# The migration reported success although it could not honor two settings of RocketMQ

- **Found by:** A model that compared the manual with the promises.
- **Symptom:** With transactions in RocksDB, it ended while some were undecided, and their later commits stayed in RocketMQ. A consumer group with `consumeEnable=false` began to consume on Pomelo.
- **Cause:** The first was only a sentence in the manual. The second was the [fix of an abort](migration-aborts-at-disabled-group.md).
- **Fix:** The command refuses both before it copies, and checks the groups again at the switch. `--enable-disabled-groups` accepts the second. A broker uses RocksDB only if it also has
  `transWriteOriginTransHalfEnable=false`, which can be changed while it runs.
- **Rejected:** Reading the half and decision topics that feed RocksDB. When its check service gives a transaction up, it deletes the row and writes no record, so the wait would never end.
- **Tests:** `MigrationScenarioTest#refusesToEnableADisabledConsumerGroup`, `HalfMessagesTest`
