# A migrated retry arrived early

- **Found by:** An independent model that tested the migration.
- **Symptom:** Retries with a delay of 30 minutes arrived about 10 s after the switch.
- **Cause:** The command sent no due time, so Pomelo derived the delay from the attempt count.
- **Fix:** The copy has its due time in the property `POMELO_RETRY_DUE_MS`, which Pomelo removes. RocketMQ's own timer properties would not do: a consumer's copy inherits them from its original.
- **Test:** `MigrationScenarioTest#movesEachKindOfPendingDelay`, which failed without the fix. Four other cases had expected retries of an hour to arrive at once.
- **Elsewhere:** An invisible POP message is due when it would have become visible, and a retry that was already due is not delayed again.
- **Cost:** A message that a stopped POP consumer held waits for the rest of its invisible time, as in RocketMQ.
