# A migration omitted the unacknowledged messages of POP consumers

- **Found by:** an independent model that tested upgrades and migrations.
- **Symptom:** The migration reported success, and the group got 0 of its 40 unconsumed messages.
- **Cause:** RocketMQ commits a POP or gRPC consumer's offset at the receipt. An unacknowledged message then exists only as a checkpoint in the timer wheel or
  a revive queue, and later as a copy in `%RETRY%GROUP_TOPIC`. The migration read none of these.
- **Fix:** `InvisibleMessages` subtracts the acknowledgements from the checkpoints that the revive service has not handled. `FailedMessages` moves the rest, and the
  POP retry topics of both name formats, as retries. A message that RocketMQ revives meanwhile is matched with its copy, and moves once.
- **Test:** `MigrationScenarioTest.movesWhatPopConsumersHaveNotAcknowledged`. Without the fix, 1 of its 5 messages arrived.
- **Elsewhere:** A FIFO consumer's offset moves only at the acknowledgement. With `popConsumerKVServiceEnable`, the checkpoints are in a RocksDB that no request reads,
  so the command fails at its start; that check has no test.
- **Attempts and cost:** Waiting until RocketMQ has revived everything was rejected: an invisible time can be hours. The command parses every checkpoint and
  acknowledgement of the brokers.
- **Runs:** Two RocketMQ masters and their gRPC proxy, with a push, a POP and a gRPC group, about 5,000 messages, and three leader kills in the target. Before the fix, the POP group missed 67
  and 65 messages, and the gRPC group 155 and 167. With it, none was missed in three runs: with the defaults, with `enablePopBufferMerge` and batch acknowledgements, and with `enableRetryTopicV2`.
  11 to 15 were handled twice.
