# A much lower disk-budget refuses all sends

- **Found by** an independent model that tested storage.
- **Symptom:** An empty group that was created with 8GiB refuses sends at 384MiB.
- **Cause:** The log keeps its segment size, whose spare segments and reserve take 384 MiB.
- **Fix:** None was attempted.
- **Test:** `SendRefusalTest#segmentsOfALargerBudgetLeaveSpaceForSends`.

The test is an expected failure.
