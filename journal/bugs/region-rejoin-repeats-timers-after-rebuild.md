# A rejoin repeated shipped timers if a rebuilt node led

- **Found by:** An independent model that tested regions.
- **Symptom:** All 8 shipped timers were scheduled again, including 4 cancelled ones.
- **Cause:** Only the leader was asked for the failover's term boundary, which a rebuilt replica lacks. An unknown fork counted as position 0.
- **Fix:** The fork comes from the checkpointed epochs of the record ids. Any replica's term boundary, or the plan, only makes it exact.
- **Test:** `LogForkTest#rebuiltReplicasLeaveOnlyTheNewLeadersFirstEntriesUncertain`.
