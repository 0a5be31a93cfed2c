# One lost group blocked the rejoin of the others

- **Found by:** An independent model that tested regions.
- **Symptom:** No command delivered the 20 unshipped messages of the intact group.
- **Cause:** The command needed a leader in every fenced group.
- **Fix:** `--abandon-groups`, which the error names. A group with a leader cannot be abandoned.
- **Test:** `RejoinOutcomeTest#rejoinDeliversTheIntactGroupIfAnotherIsAbandoned`.
