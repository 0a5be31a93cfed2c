# A restarted consumer could not release its locks

- **Found by:** An independent model that tested the clients.
- **Symptom:** The next member waited for a whole lease after a clean shutdown.
- **Cause:** The new process's request ids were lower than the stored one, so its release seemed delayed.
- **Fix:** Once the holder has left the group, the release is repeated without that comparison.
- **Test:** `OffsetSequenceTest#restartedConsumerReleasesItsLockAtShutdown`.
- **Elsewhere:** Open: such a process's release in a rebalance looks exactly like a delayed one, and still waits for the lease.
- **Cost:** Format version 3. This release takes 1.4 s instead of 0.4 s.
- **Test of the open case:** `OffsetSequenceTest#restartedConsumerReleasesItsLockInARebalance` is expected to fail.
