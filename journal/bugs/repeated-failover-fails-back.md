# A repeated `standby failover` selected the fenced region

- **Found by:** an independent model that read the code of the standby region.
- **Symptom:** while a group of the new primary had no serving leader, a repeated command selected the old region, if that answered. By reading, `--force` then undoes the failover,
  and what the new primary has acknowledged is missing until a rejoin.
- **Cause:** the command selected the plan's standby unless every group served, and after a failover that is the fenced region.
- **Fix:** it selects a fenced region only if some group lacks a running majority or a complete copy in the primary. Otherwise it repeats an unfinished failover, or refuses.
- **Test:** `RegionFailoverTest.repeatedFailoverSelectsTheRegionThatIsTakingOver` and `repeatedFailoverIsRefusedWhileTheNewPrimaryElects`, with constructed reports.
- **Cost:** to leave a new primary whose nodes answer but do not serve, the operator must stop them first.
