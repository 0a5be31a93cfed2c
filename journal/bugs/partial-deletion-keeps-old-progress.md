# A subscription that was deleted in only some groups could keep its old progress

- **Found by:** `PartialSubscriptionScenarioTest`, once an unrelated change made another node the leader.
- **Symptom:** `consumer-group delete` fails halfway, because a broker group lacks its majority. A new consumer then subscribes at the earliest. When that group returns, the consumer continues there from the old offsets, and skips what the old subscription had passed.
- **Cause:** The group's surviving leader logs the new consumer's join, which commits before the group applies the deletion. A subscription with a member survives its deletion, with its progress.
- **Fix:** From format version 5, a group resets its queues to offset 0 when it applies a newer creation at the earliest, and renews their assignments as a reset does. A move's target does
  the same with the progress of a source that has missed the creation. A start at the latest needs no reset, since only the members can have passed it.
- **Trap:** The import of a surviving subscription by another group has a new `createdVersion` too, and must restart nobody. It now states no start time, which only a skipping start needs.
- **Rejected:** Confirming a first join with the controller. Existing subscriptions must start without it.
- **Tests:** In `PartialSubscriptionScenarioTest`, `#leaderThatHasLoggedAJoin...`, `#runningMemberOfAnIsolatedGroup...`, `#creationThatPrecedesTheImport...` and
  `#moveFromAGroupThatHasMissedARecreation...` failed before. `#importOfAnotherGroupRestartsNoMember` guards the trap.
- **Cost:** A member that an isolated group has served meanwhile receives the skipped messages after later ones, and then those again.
- **Remains:** If the group imports the subscription before any other creates it, the failed deletion is undone, and the old start holds everywhere.
- **Wrong guess:** The test of the move was meant to reach the target's reset, and passes without it: a source that is cut off from the controller gets the metadata from other groups before
  its handover. That reset covers only a creation that arrives during the handover, and has no test.
