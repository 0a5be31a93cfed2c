# A timer runs beside another call of its key across a seal (open)

- **Found by:** The documents stated it for timers that are pending at the seal. A model that reviewed the causes of other bugs found the second case
  by reading.
- **Symptom:** A sealed queue's timer runs during a call of its key in the successor. So does a late commit during the call of a successor's timer.
- **Cause:** A successor waits for its predecessors, but a predecessor that gains a message does not wait for its successors.
- **Status:** Open; no fix was built. The queues can have different owners in different groups, so a fix must forward the message to the successor, or
  lock the key between members.
- **Test:** `SplitTransactionScenarioTest#timerOfASealedQueueWaitsForTheRunningCallInTheSuccessor` and
  `#lateCommitWaitsForTheRunningTimerInTheSuccessor`, both expected failures.
