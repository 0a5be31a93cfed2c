# A rejoin listed moved timers under handles that were never issued

- **Found by:** An independent model that tested combinations of features.
- **Symptom:** 3 of 8 conflicts named the imported copy.
- **Cause:** A cancellation is logged by position.
- **Fix:** The fenced leader reads the record's origin. That costs a read for each unshipped decision. If the record has been compacted, the copy's id remains.
- **Test:** `RejoinOutcomeTest#rejoinRepeatsOutcomesOfMovedRecordsUnderTheirOriginalIds` covers the cancellation of moved timers, but not their conflicts.
