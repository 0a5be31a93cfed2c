# A returning node erased the entries that a promotion had given up

- **Found by:** An independent model that tested recovery.
- **Symptom:** The last copy of 500 messages was replaced by a snapshot, without `log_diverged`.
- **Cause:** The leader's log started beyond the local one, so there was nothing to compare.
- **Fix:** A voter keeps its log and reports `log_diverged` if the leader's log starts in a later restore generation, and the leader no longer has its directory as a voter.
- **Test:** `PromotionTest#returningNodeKeepsEntriesBelowTheStartOfTheLeadersLog`.
- **Rejected:** Stopping every replica of an earlier generation, which includes a voter that merely lagged after a unanimous election.
- **Second case:** A node that was absent during a rollback is still a voter, and erased its log too. Each replica now stores where its last 256 committed terms began,
  and sends that in `HISTORY_UPDATE`. A voter whose last commit contradicts the leader's list keeps its log. One that merely lagged does not stop.
  `PromotionTest#returningVoterKeepsEntriesBelowTheStartOfTheLeadersLog` and `VolumeRollbackTest#divergedLogBelowTheStartOfTheLeadersLogIsKept` show it.
- **Limit, by reading:** After an [unnoticed rollback](bug-rollback-without-witness-loses-entries.md), the list shows nothing if the group repeated the lost term beyond that commit,
  or if the leader was itself rebuilt from a later snapshot.
- **Cost:** A lost node that only lagged needs `storage discard-log` too. A snapshot for a replica of an earlier term starts one heartbeat later.
