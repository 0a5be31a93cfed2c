# A node that missed a rejoin and the failover back never rebuilt

- **Found by:** an independent model that tested the operator's tools, on real processes.
- **Symptom:** the node joined Raft with the fenced history and stayed at `log_diverged`, so the group survived no further failure.
- **Cause:** the fence followed from the parity of the latest failover alone.
- **Fix:** the node stores that it may have missed a rejoin: it was fenced, or the epochs leave room for a failover to the other region and back, and the plan does not continue an earlier fence.
  It sets its replicas aside once a log that ends before the failover also diverges from its leader's.
- **Test:** `RegionPlanScenarioTest.nodeThatMissesARejoinAndAFailoverBackRebuilds`. For it, the simulated file system can now rename a directory.
- **Rejected:** discarding on the plan alone. If the failover comes before the region has followed the rejoin, all of its nodes would set aside the only remaining logs.
- **Cost:** one byte in the file `regions`. A node that also misses a third failover before the next rejoin still reports `log_diverged`, and needs `storage discard-log`.
