# A group that was not asked counted as silent

- **Found by:** an independent model that tested the core on several broker groups.
- **Symptom:** With three or more groups, `cluster health` reported `subscriptions_not_copied` 30 s after a start at the latest. An outage of 3 s in one group made another
  refuse sends for 10 s (history-brief-outage-refuses-other-groups-sends).
- **Cause:** A leader asks the groups outside its ring only in full rounds, but measured an outage from the last confirmed round.
- **Fix:** `SourceCoverage` measures it from the first round that was not confirmed.
- **Test:** Both tests of `FullRoundScenarioTest`, seen failing before.
- **Elsewhere:** These were the only two readers of that time. The simulator hid the bug, because its workload's expiry starts a full round every few seconds.
- **Wrong guess:** raising the retention of the workload's topics would stop those rounds. The workload alters and creates topics itself.
- **Cost:** None.
