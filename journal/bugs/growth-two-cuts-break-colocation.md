# A plan that cut one queue twice broke co-location

- **Found by:** `bin/simulate --growth` at 416b3305, seeds 100152 and 100236. Both went from one group to three, with a topic of one queue.
- **Symptom:** Until the alignment after the moves, a key had different groups in two co-located topics, and its transaction failed with `CrossGroupTransactionException`.
- **Cause:** Children of equal width share one range. The alignment put that range into the shard of its first hash, although a shard began inside it.
- **Fix:** The alignment splits twice. The second pass only cuts ranges.
- **Test:** `ReassignmentTest#queueThatOnePlanCutsIntoEqualThirdsStaysColocatedInEveryVersion`.
