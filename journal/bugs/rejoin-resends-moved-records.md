# A rejoin sent moved records again if the source's standby had lagged

- **Found by:** An independent model that tested regions.
- **Symptom:** 32 timers and 64 messages existed twice, and 32 cancelled timers were pending. The command listed no conflict.
- **Cause:** A move waits only for the target's standby. `ClusterRecords` asked only whether the log that had issued an id was shipped, but the new primary had the target's copy.
- **Fix:** The cluster has the record if the copy and the target's last change of ownership were shipped, and its group still has that queue. Otherwise it is searched for the id, as it is before a decision is dropped. A timer that is not found is sent, and counted in `omissions`.
- **Wrong guess:** That the search suffices. A plain message is located through the group that has issued its id, so `message get` does not find these.
- **Rejected:** Trusting a shipped copy. The new primary discards it if the move's decision was not shipped.
- **Cost:** A round trip for each record that is searched.
- **Test:** `RejoinOutcomeTest#rejoinSendsNoRecordThatOnlyTheTargetOfAMoveHasShipped`, which failed without the fix.
