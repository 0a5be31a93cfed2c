# A replaced node erased replicas that it had compared with no other

- **Found by:** a model that read the release of replaced nodes.
- **Symptom:** After a promotion of the controller alone, a returning node erased the only copy of the controller's abandoned entries. A node whose group had been removed erased its replica whatever that held.
- **Cause:** Only the broker replica was [compared](../release-comparison.md), and a group without members counted as a match.
- **Fix:** A former controller replica is compared with the controller's members. The replica of a removed group is kept, and reports `log_diverged` until `storage discard-log`.
- **Tests:** `ReleaseScenarioTest#nodeWithAbandonedControllerEntriesKeepsThem` and `#replicaOfARemovedGroupIsKeptUntilItsLogIsDiscarded`.
- **Cost:** The release of a former member of the controller waits while a present one is down. A node that returns after its group's removal needs that command, even if it has nothing unique.
