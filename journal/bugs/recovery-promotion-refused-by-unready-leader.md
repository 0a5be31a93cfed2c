# A promotion just after an outage failed halfway

- **Found by:** a run of the test suite.
- **Symptom:** `TopologyRecoveryTest.promotionKeepsAddressThatTheSurvivorHasMissed` failed once: the survivor refused the new membership.
- **Cause:** A leader that has not served yet reports no leader, but `forceMembership` counts it as one. The failing run had no
  log to confirm this.
- **Fix:** The command repeats the request for 5 s, in which such a leader steps down.
- **Test:** `SurvivorPromotionTest` refuses the first request. `PromotionTest#leaderThatHasNeverServedAcceptsAPromotionOnlyAfterSteppingDown` shows that such a leader refuses, and accepts 4 s later.
- **Elsewhere:** No other command requires that a replica knows no leader.
