# A promotion omitted a group whose leader had yet to step down

- **Found by:** `PartialRestoreTest#nodesThatAreRestoredBesideATwicePromotedSurvivorContinueFromItsLog`, in CI. On four busy cores, it failed in 1 of 48 runs.
- **Symptom:** `promote-survivor` succeeded, but recovered only the broker group or only the controller. The other had no leader until a second run. Its empty replicas reported "catching up, at position 20480 of 20480".
- **Cause:** The command selected the groups in which no replica knew a leader. A leader that has lost its majority leads for another 1.2 s, and meanwhile empty replicas follow it and copy its log.
  The two leaders of one node step down at different times. With a poll interval of 1 ms in the test, 7 of 24 runs timed out, each after a promotion of only one of the two. With the fix, none of 42 did.
- **Fix:** The command waits until exactly the groups with a running majority of voters have a leader. Before, it waited only for those with a majority and no leader.
- **The opposite race,** found by reading: a selected group can elect a leader before its promotion, because restored replicas vote unanimously, or a lost node returns. The survivor then refused, and the command failed
  before it reached the remaining groups. It now names that group as not promoted, and continues.
- **Tests:** `SurvivorPromotionTest#promotionIncludesAControllerWhoseLeaderHasLostItsMajority` and `#promotionSkipsGroupsThatElectALeaderAfterItsPreparation`. Both failed without the fix.
- **Wrong guess:** That the last promotion, beside the restored nodes, had hung. The controller's term was 1, so it was the first.
- **Cost:** If another group's majority depends on a replaced node, a command without `--group` starts 30 s later.
