# A subscription that was deleted in only some groups can keep its old progress

- **Found by:** `PartialSubscriptionScenarioTest`, once an unrelated change made another node the leader.
- **Symptom:** `consumer-group delete` fails halfway, because a broker group lacks its majority. A new consumer then subscribes at the earliest. When that group returns, the consumer continues there from the old offsets, and skips what the old subscription had passed.
- **Cause:** The group's surviving leader logs the new consumer's join, which commits before the group applies the deletion. A subscription with a member survives its deletion, with its progress.
- **Not fixed:** `SubscriptionReconciler.applyChange` would have to restart a recreated subscription that has members, which needs the fencing of a reset.
- **Test:** `#leaderThatHasLoggedAJoinWithoutItsMajorityDiscardsTheOldProgress` is expected to fail. The original test now stops the whole group, so that its result depends on no election.
