# Regular topic changes postponed a move

- **Found by:** The model that examined why `GrowthScenarioTest` failed with other seeds.
- **Symptom:** A drain began 7.7 s late beside a workload that created and deleted a few topics each second.
- **Cause:** After a step that another change had outdated, `LayoutGate` held the next attempt for 1 s or until the next version, which outdated that attempt too.
- **Fix:** A step without effect ends that wait.
- **Elsewhere:** Splits have no base version. The log now reports a move only once it has taken effect.
- **Test:** `GrowthScenarioTest#regularTopicChangesDoNotPostponeAMove`.
- **Remaining, by reading:** Changes that follow each other faster than a round of reservations still postpone it.
- **Cost:** None.
