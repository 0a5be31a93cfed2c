# A returning node erased the entries that a promotion had given up

- **Found by:** An independent model that tested recovery.
- **Symptom:** The last copy of 500 messages was replaced by a snapshot, without `log_diverged`.
- **Cause:** The leader's log started beyond the local one, so there was nothing to compare.
- **Fix:** A voter keeps its log and reports `log_diverged` if the leader's log starts in a later restore generation, and the leader no longer has its directory as a voter.
- **Test:** `PromotionTest#returningNodeKeepsEntriesBelowTheStartOfTheLeadersLog`.
- **Rejected:** Stopping every replica of an earlier generation, which includes a voter that merely lagged after a unanimous election.
- **Limit:** By reading, a node that was absent during a rollback is still a voter, and still erases its log in this situation.
  `PromotionTest#returningVoterKeepsEntriesBelowTheStartOfTheLeadersLog`, an expected failure, creates that state with a forced membership. It is unconfirmed with a real rollback.
- **Cost:** A lost node that only lagged needs `storage discard-log` too.
