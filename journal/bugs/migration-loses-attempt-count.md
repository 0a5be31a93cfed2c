# A migrated retry lost its attempt count

- **Found by:** an independent model that tested migrations under leader kills.
- **Symptom:** A retry arrived with a reconsume count of 0.
- **Cause:** `DefaultMQProducerImpl.sendKernelImpl` moves the count and its limit from the message's properties to the request. A repeated send of that object had neither.
- **Fix:** `RemoteCluster.sendMessage` sends a new copy at each attempt.
- **Test:** `MigrationScenarioTest.retryKeepsItsAttemptCountIfTheTargetFirstRefusesIt` got 0 instead of 1 without the fix.
- **Elsewhere:** Batches have no such properties.
- **Cost:** None.
- **Not reproduced:** The same tester once saw a push group miss two messages, probably retries of 300 KB. In the [five runs with leader kills](migration-omits-pop-messages.md), two of them without
  the fixes, every 60th message had that size and failed once, and the push group missed none. One run without the fix lost an attempt count.
