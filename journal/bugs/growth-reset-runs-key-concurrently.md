# A reset after a split ran two calls of one key at once

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** The replay from a sealed queue began while a call of the same key ran in a successor.
- **Cause:** A member orders calls only within one queue, and nothing made a predecessor wait for its successors.
- **Fix:** A reset that moves a sealed queue back first suspends the subscription in all its broker groups, and waits until no queue has an owner. It
  needs the new client and format version 3, but no new consumer.
- **Test:** `SplitResetScenarioTest#replayWaitsForTheRunningCallInTheSuccessor` and `#resetChangesNothingIfACallDoesNotReturn`; `SuspensionTest`.
- **Elsewhere:** The redelivery of an original in a sealed queue, and `reset --queue` of only a sealed queue, failed in the simulator too. Both use
  the suspension now, whose end clears the completed handovers.
- **Failed attempt:** The first version failed halfway when the controller removed an empty sealed queue during the wait. The layout is now read again
  after it.
- **Cost:** The whole subscription pauses for its longest call. After 30 s the reset fails and changes nothing. A reset to the latest does not wait,
  and still interrupts a hung call.
