# Deleting a topic during the measurement of its backlog stopped the leader

- **Found by:** `ExtremeOperationsTest`, in one of six runs.
- **Symptom:** The leader exited with `IllegalArgumentException: 0 > -1152984` from `ReplayAllowances`. Nothing was lost.
- **Cause:** A queue's measurement spans several polls, and subtracts a mark from the queue's counter of published bytes. A deletion resets that counter, which made the size negative.
- **Fix:** A deleted queue has the size 0. `HistoryMeter` reads the counter before its first poll, and is not affected.
- **Test:** `QueueMeterTest#queueThatIsDeletedDuringItsMeasurementHasNoSize`, which failed without the fix.
