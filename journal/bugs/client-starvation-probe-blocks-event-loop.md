# The starvation probe blocked the event loop

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** With an executor that blocks at `concurrency` tasks, the client's sends took up to 3.8 s.
- **Cause:** [The probe](client-busy-virtual-workers-starve-process.md) was one more task for the application's executor.
- **Fix:** It runs on a virtual thread of its own, and only if the workers are virtual.
- **Test:** `BacklogFairnessTest.executorGetsNoMoreTasksThanTheConcurrency`.
- **Elsewhere:** An executor that discarded the probe would have slowed the consumer for good.
