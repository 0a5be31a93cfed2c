# A replaced node erased replicas that it had compared with no other

- **Found by:** a model that read the release of replaced nodes.
- **Symptom:** After a promotion of the controller alone, a returning node erased the only copy of the controller's abandoned entries. A node whose group had been removed erased the entries that a promotion had given up.
- **Cause:** Only the broker replica was [compared](../release-comparison.md), and a group without members counted as a match.
- **Fix:** A former controller replica is compared with the controller's members. From format version 5, the controller records each group's restore generation. It releases no replica of a removed group
  that ends in an earlier one, and reports `log_diverged` until `storage discard-log`.
- **Tests:** `ReleaseScenarioTest#nodeWithAbandonedControllerEntriesKeepsThem` and `#abandonedEntriesOfARemovedGroupAreKeptUntilTheyAreDiscarded`.
- **Cost:** The release of a former member of the controller waits while a present one is down. A node that has missed its group's promotion and removal needs that command, even if it has nothing unique.
- **Option that lost:** Keeping every replica of a removed group. An ordinary lost node then never became a spare again, which `AutomaticReplacementScenarioTest` requires.
- **Limit:** A [rollback without a witness](rollback-without-witness-loses-entries.md) begins no generation, so the removal of such a group still releases the diverged replica.
