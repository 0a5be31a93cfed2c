# A rejoin sent moved records again if the source's standby had lagged

- **Found by:** An independent model that tested regions.
- **Symptom:** 32 timers and 64 messages existed twice, and 32 cancelled timers were pending. The command listed no conflict.
- **Cause:** A move waits only for the target's standby. `ClusterRecords` asked only whether the log that had issued an id was shipped, but the new primary had the target's copy.
- **Fix:** The cluster has the record if the copy and the target's last change of ownership were shipped, and its group still has that queue. Otherwise it is searched for the id, as it is before a decision is dropped. A timer that is not found is sent, and counted in `omissions`.
- **Wrong guess:** That a search cannot find plain messages. The test's first form sent all of them again, rightly: they were history, whose copy it did not wait for. It now has a backlog, and passes with the search alone.
  The first rule remains for purged timers and to save round trips, and has no test of its own.
- **Rejected:** Trusting a shipped copy. The new primary discards it if the move's decision was not shipped.
- **Cost:** A round trip for each record that is searched.
- **Test:** `RejoinOutcomeTest#rejoinSendsNoRecordThatOnlyTheTargetOfAMoveHasShipped`, which failed without the fix.
