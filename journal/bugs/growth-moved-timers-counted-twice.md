# `timer count`, the console and the metric counted moved timers twice

- **Found by:** A model that ran the command during a move.
- **Symptom:** A copied timer counted in both groups, from its import until the source's next census, some seconds after the handover.
- **Cause:** The count sums each bucket's live count. That includes the timers of hidden queues and void timers in the target, and the moved ones in the source.
- **Fix:** While a group has any of those, an exact count reads the buckets and omits them. A page ends after about a million events.
- **Second fix:** The console and the metric must need no read, so they use the live counts. Each bucket now also counts its timers of hidden queues, which are left out until the activation.
  The source's census had waited 5 s after the handover, because an export pauses purges and the census with them. It now starts at once.
- **Rejected:** Repeating the exact count in the background would read all buckets for as long as a move runs.
- **Limit:** The source's value falls during its census, which examines 1.6 million events a second. Void timers count for the up to 2 s until they are due. Two groups are never sampled at the same moment anyway.
- **Tests:** `MoveServiceTest#eachTimerCountsOnceDuringAndAfterAMove`, `#timerThatTheFreezeCopiesAgainCountsOnce`, and `#metricAndEstimatesCountEachTimerOnceDuringAndAfterAMove`, which read 20,000 and 10,118 before.
