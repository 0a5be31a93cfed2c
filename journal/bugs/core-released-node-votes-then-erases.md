# A released node becomes a voter again, and then erases what it has acknowledged

- **Found by:** an independent model that tested the core.
- **Symptom:** While it drained RocketMQ clients before its erasure, the node succeeded another lost member. The erasure then left messages on one disk, and the group without a leader.
- **Cause:** The release was irrevocable, but the replica ran and was reported as before. The simulator had no drain.
- **Test:** `ReleaseScenarioTest#releasedNodeJoinsNoGroupBeforeItsErasure`; `ReleaseChecker` in all seeds.
- **Fix:** From the release on, the node drops all peer messages, refuses probes and the requests of backups and promotions, and reports no broker replica. A replica that has just heard a leader is not released.
- **Rejected:** Reporting no group would make it an available spare, which another spare should precede.
- **Cost:** The node can succeed a member only after its drain.
