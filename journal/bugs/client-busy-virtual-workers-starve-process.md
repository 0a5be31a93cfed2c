# One consumer's backlog starved all virtual threads

- **Found by:** an independent model that tested the native client.
- **Symptom:** On 2 CPUs, another consumer's timer and a check were over 27 s late.
- **Cause:** A worker drained the whole ready queue without releasing its carrier thread.
- **Fix:** During a backlog, `StarvationProbe` submits an empty task. If that waits for 200 ms, the workers end, and the next poll after it
  has run starts new ones. Name lookups use platform threads.
- **Test:** `BacklogFairnessTest.busyVirtualWorkersLetOtherVirtualThreadsRun`.
- **Elsewhere:** Checks run on one virtual thread each, and end.
- **Attempts and cost:** Two attempts passed their tests and failed the first case. `Thread.yield()` gave 29.7 s: it goes to the carrier's
  own queue, which 256 workers never leave empty. Parking all workers for 2 ms gave 24 s: the other consumer's worker parked too, and woke
  behind 256 busy ones. A saturated executor now idles for up to 20 ms in each 200. A single call that computes for long still occupies its
  carrier.
