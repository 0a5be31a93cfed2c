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
- **Third case:** After an [unnoticed rollback](rollback-without-witness-loses-entries.md), the group repeated the lost term, so the list showed nothing. Each boundary now has the checksum
  of its term's first entry. All 20 seeds of `VolumeRollbackTest#divergedLogIsKeptIfTheGroupHasRepeatedItsTerm` erased the log without it.
- **Not reproduced:** A leader that lacks the boundary because it was rebuilt from a later snapshot. While the returning node is absent, both others have stored the first entry of each term,
  and an emptied one did not rejoin in any of 20 seeds.
- **Cost:** A lost node that only lagged needs `storage discard-log` too. A snapshot for a voter starts one heartbeat later.
