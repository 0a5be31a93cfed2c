# The migration missed messages at offsets that RocketMQ had reused

- **Found by:** A model that read the migration. It was then reproduced with a real RocketMQ, in which creating the topic again stands in for a failover to a lagging replica.
- **Symptom:** The command switched without an error, although new messages had the offsets that it had already copied.
- **Cause:** It identified its position in a queue by the offset alone.
- **Fix:** After each pull, at a lower end offset, at the switch and at the end, the command reads the newest message that it has seen in the queue again. It fails and names
  the queue if that message is gone or differs. Comparing end offsets would miss a queue that has grown back between two rounds.
- **Test:** `MigrationScenarioTest#failsIfTheSourceReplacesCopiedMessages`. A real failover was not run.
- **Elsewhere:** The check is in the one method that reads, so it covers the queues of timers, retries, dead letters, POP receipts and transactions.
- **Cost:** One more pull of one message for each batch. The effect on the copy's speed was not measured.
