# A restarted consumer could not release its locks

- **Found by:** An independent model that tested the clients.
- **Symptom:** The next member waited for a whole lease after a clean shutdown.
- **Cause:** The new process's request ids were lower than the stored one, so its release seemed delayed.
- **Fix:** Once the holder has left the group, the release is repeated without that comparison.
- **Test:** `OffsetSequenceTest#restartedConsumerReleasesItsLockAtShutdown`.
- **Cost:** Format version 3. This release takes 1.4 s instead of 0.4 s.
- **In a rebalance:** After each granted lock, the node probes the client. A release behind the answer was sent after that lock was committed, and counts
  unless a later renewal exists (`OffsetSequenceTest#restartedConsumerReleasesItsLockInARebalance`,
  `SelfAssignmentTest#releaseWithALowerSequenceCountsOnlyIfItFollowsTheLastRenewal`). This costs one small request for each lock request.
- **Limit:** If the master changes between the last renewal and the release, the successor still waits for the lease.
