# One consumer's backlog starved all virtual threads

- **Found by:** an independent model that tested the native client.
- **Symptom:** On 2 CPUs, another consumer's timer and a check were over 27 s late.
- **Cause:** A worker drained the whole ready queue without releasing its carrier thread.
- **Fix:** `CarrierRelease` parks all busy workers together for 2 ms every 250 ms. Name lookups use platform threads.
- **Test:** `BacklogFairnessTest.busyVirtualWorkersLetOtherVirtualThreadsRun`.
- **Elsewhere:** Checks run on one virtual thread each, and end.
- **Attempts and cost:** The first attempt called `Thread.yield()`. It passed a test with two workers for each carrier, but the first case
  still showed 29.7 s: a yield goes to the carrier's own queue, which 256 workers never leave empty. A single call that computes for long
  still occupies its carrier.
