# A much lower disk-budget refused all sends

- **Found by** an independent model that tested storage.
- **Symptom:** An empty group that was created with 8GiB refused sends at 384MiB.
- **Cause:** The log keeps its segment size, whose spare segments and reserve took 384 MiB.
- **Fix:** The preallocated distance, the reserve and the free segments follow the smaller of that size and the one that the current budget would choose.
  In that case, 140 MiB remain.
- **Test:** `SendRefusalTest#segmentsOfALargerBudgetLeaveSpaceForSends`. In one run, three real nodes that were lowered from 8GiB to 384MiB acknowledged all of
  7,000 messages of 100 kB, and ended at 187 MiB each.
- **Remaining, by calculation:** The log is still freed in 64 MiB segments, so a budget near the minimum of 256MiB can refuse sends.
- **Cost:** None unless the budget was lowered.
