# A promotion just after an outage failed halfway

- **Found by:** a run of the test suite.
- **Symptom:** `TopologyRecoveryTest.promotionKeepsAddressThatTheSurvivorHasMissed` failed once: the survivor refused the new membership.
- **Cause:** By reading, a leader that has not served yet reports no leader, but `forceMembership` counts it as one. The failing run had no
  log to confirm this.
- **Fix:** The command repeats the request for 5 s, in which such a leader steps down.
- **Test:** That test, which shows it only by chance.
- **Elsewhere:** No other command requires that a replica knows no leader.
