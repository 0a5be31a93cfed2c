# A promotion included a healthy group that was electing its leader

- **Found by:** CI, in which `PromoteSurvivorTest` failed by chance.
- **Symptom:** Two nodes of a healthy broker group were started just before `promote-survivor`. In 8 of 8 runs, the command announced a loss for that group too. In seven it promoted the group,
  which changes its voters. In one the group elected a leader first, and the command failed before it had promoted the controller.
- **Cause:** The command took every group without a leader at one instant for a group without a majority.
- **Fix:** It first waits for the elections of groups whose voters run in a majority. One that has no leader after 30 s is promoted as before.
- **Test:** `PromoteSurvivorTest#waitsForAnAddedGroupThatOnlyTheClusterDirectoryKnows` checks which groups the command names.
- **Elsewhere:** `replace-node` and the advice of `cluster health` already count the running voters.
- **Cost:** The promotion of a group whose running majority cannot elect a leader starts 30 s later.
