# A migration omitted queues that were added during the copy

- **Found by:** an independent model that tested upgrades and migrations.
- **Symptom:** The migration reported success, and the group got 20 of its 40 unconsumed messages.
- **Cause:** `TopicMirror` listed the source queues once.
- **Fix:** Each round compares the route with them, and fails on another queue or broker. The switch also requires both clusters' queues to be
  unchanged, and the last step fails if a queue that was added after the switch has messages.
- **Test:** `MigrationScenarioTest.failsIfTheSourceGetsAnotherQueue`, with a queue and with a broker. Both failed without the fix.
- **Elsewhere:** Retries were read only from queue 0 of the topics' own brokers, although `retryQueueNums` can be higher, and a consumer whose broker
  does not answer stores its retry on another (`movesRetriesFromEveryQueueAndBroker`). A timer that the source stored or indexed after the switch was omitted
  (`movesATimerThatTheSourceStoresAfterTheSwitch`). The last step reported success beside an undecided transaction (`waitsForUndecidedTransactions`). All
  three failed without their fixes. By reading, a message that the client cannot decode ended the copy of its queue silently; it now fails the command.
- **Attempts and cost:** Copying the new queue was rejected. The target has the old number of queues, so a selector would send a key's next message
  to another queue than the one with its backlog. The operator must start again.
