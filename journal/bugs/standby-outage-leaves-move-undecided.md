# A standby's outage during a freeze left the move undecided

- **Found by:** an independent model that reviewed the design.
- **Symptom:** if the target's standby failed during a freeze, every search for a record's owner that had no final result ended in `REPLICA_UNAVAILABLE`, until the standby returned.
- **Cause:** the ready target waited for its standby without a timeout. The source had thawed after 800 ms, but the target learns that only by asking.
- **Fix:** after 800 ms, the target proposes the thaw, and logs the source's decision. The move continues once the standby is current.
- **Test:** `MoveRecoveryTest.standbyOutageDuringAFreezeLeavesNoImportUndecided`.
