# The conversion of sealed queues stores a key's timers out of due-time order

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-conversion-reorders-timers`.
- **Symptom:** A timer from before a split of 0.3.0 precedes a timer of its key from after the split that was due earlier, in every later replay.
- **Cause:** Until the conversion, a timer fires into its sealed queue, and the merge concatenates the queues.
- **Not fixed:** Interleaving the queues would break the constant shifts by which the merge converts offsets. Release 0.3.0 documented this order.
- **Test:** `MergeScenarioTest#mergeKeepsTheDueTimeOrderOfAKeysTimers` is expected to fail.
