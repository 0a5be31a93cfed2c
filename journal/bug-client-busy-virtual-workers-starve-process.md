# One consumer's backlog starved all virtual threads

- **Found by:** an independent model that tested the native client.
- **Symptom:** On 2 CPUs, another consumer's timer and a check were over 27 s late.
- **Cause:** A worker drained the whole ready queue without yielding its carrier thread.
- **Fix:** A worker yields after each 10 ms of calls, and name lookups use platform threads.
- **Test:** `BacklogFairnessTest.busyVirtualWorkersLetOtherVirtualThreadsRun`.
- **Elsewhere:** Checks run on one virtual thread each, and end.
- **Attempts and cost:** A single call that computes for long still occupies its carrier.
