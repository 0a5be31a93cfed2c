# An ordered consumer ran a sealed queue's timer beside another call of its key

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-sealed-timer-overlaps-key`.
- **Symptom:** Before the conversion of the sealed queues, an order's cancellation ran during its payment, in one member. The client of 0.3.0 waited.
- **Cause:** The client's search of the sealed queues was deleted when the broker began to withhold successors. The broker releases a successor for good, while its predecessor still gains timers.
- **Fix:** While a topic has sealed queues, `SourceSet` again looks for a running call of the key in each of them, and in the open one.
- **Test:** `MergeScenarioTest#timerOfASealedQueueWaitsForTheRunningCallOfItsKey`
- **Remains:** As in 0.3.0, the two calls can overlap [in different members](growth-timer-overlaps-key-across-seal.md) until the conversion.
