# A timer runs beside another call of its key across a seal

- **Found by:** The documents stated it for timers that are pending at the seal. A model that reviewed the causes of other bugs found the second case
  by reading.
- **Symptom:** A sealed queue's timer runs during a call of its key in the successor. So does a late commit during the call of a successor's timer.
- **Cause:** A successor waits for its predecessors, but a predecessor that gains a message does not wait for its successors.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  Timers fire into that queue, and [key leases](../key-leases.md) keep a key with its running call when the queue changes its owner.
- **Test:** `SplitTransactionScenarioTest#timersFromBeforeASplitOverlapNoCallOfAnotherMember`, which was an expected failure, `#timerFromBeforeASplitWaitsForTheRunningCall`,
  `#commitAfterASplitWaitsForTheRunningTimer` and `#keyWaitsForTheTimerCallOfAnEarlierMembership` (core-rejoined-consumer-overlaps-key-across-seal).
- **Failed attempt with seals:** [One member owned all queues](../../experiments/key-exclusion/README.md) of a topic with a sealed queue, which left the others idle.
