# A much lower disk-budget refused all sends

- **Found by** an independent model that tested storage.
- **Symptom:** An empty group that was created with 8GiB refused sends at 384MiB.
- **Cause:** The log keeps its segment size, whose spare segments and reserve took 384 MiB.
- **Fix:** The preallocated distance, the reserve and the free segments follow the smaller of that size and the one that the current budget would choose.
  In that case, 140 MiB remain.
- **Test:** `SendRefusalTest#segmentsOfALargerBudgetLeaveSpaceForSends`. In one run, three real nodes that were lowered from 8GiB to 384MiB acknowledged all of
  7,000 messages of 100 kB, and ended at 187 MiB each.
  That test's segments are now split, so it fails only without both fixes. `SegmentSplitTest#logThatIsNotSplitSizesItsSpareSpaceByTheLowerBudget` fails without this one.

## Near the minimum budget

- **Symptom:** With segments of a quarter of the budget, as at 256MiB after 8GiB, a backlog within its quota caused `DISK_FULL`.
- **Fix:** A start splits segments that are at least eight times too large. Exact accounting was rejected by calculation: two old segments and one topic's quota exceed the budget.
- **Test:** `SendRefusalTest#smallestBudgetOnTheLargestSegmentsHoldsABacklogAndAcceptsSends`, seen failing before, and `SegmentSplitTest`.
- **Failed attempt:** The first version copied a segment again after a crash. `SegmentSplitTest` showed that this could replace the good copy with a partly truncated source.
- **Cost:** That one start copies the whole log. If it is interrupted, a cold backup cannot read the log until the node has started again.
