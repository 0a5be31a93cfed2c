# A rejoin omitted the decisions of moved transactions

- **Found by:** An independent model that tested regions.
- **Symptom:** 6 of 12 acknowledged commits were open again, and were not listed.
- **Cause:** The log was searched for `DECIDE_TRANSACTIONS` only.
- **Fix:** `DECIDE_OWNED_TRANSACTIONS` is read too, and each decision is returned under its original id. The first decision of an id counts.
- **Test:** `RejoinOutcomeTest#rejoinRepeatsOutcomesOfMovedRecordsUnderTheirOriginalIds`.
