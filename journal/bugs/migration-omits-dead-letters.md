# A migration omitted dead letters

- **Found by:** a model that read the migration's documented limits.
- **Symptom:** Messages that a group had never handled stayed in RocketMQ.
- **Cause:** `%DLQ%GROUP` was not read.
- **Fix:** `FailedMessages` moves all dead letters of each moved group, from every broker. It sends each as a retry above its limit, so the target creates the topic.
- **Test:** `MigrationScenarioTest.movesDeadLetters`.
- **Elsewhere:** A POP consumer's letter can name its retry topic as the original one, which the copy corrects. Broadcast offsets are files of the consumers, which no broker has.
- **Attempts and cost:** The letters of a queue are sent serially while the applications are stopped. Moving a group's topics in two runs copies its letters and retries twice. Selecting them by
  `RETRY_TOPIC` would not, but RocketMQ keeps a forwarded message's stale value, so that could omit some.
