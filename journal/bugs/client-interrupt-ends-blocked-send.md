# An interrupt ended a send that waited for buffer space

- **Found by:** an independent model that tested the native client.
- **Symptom:** `send` was refused at the interrupt, after 0.5 s of 10 s, although the manual says that no interrupt ends a blocking method.
- **Cause:** `SendBuffer` refused a send whose thread had its interrupt status set.
- **Fix:** The wait clears the status, and restores it.
- **Test:** `BackpressureTest.blockedSendContinuesAfterAnInterruptAndKeepsItsStatus`, which replaces a test of the opposite. The first case
  passes.
- **Elsewhere:** All other blocking methods use `join`.
