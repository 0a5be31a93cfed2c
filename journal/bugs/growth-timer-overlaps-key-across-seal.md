# A timer runs beside another call of its key across a seal (partly fixed)

- **Found by:** The documents stated it for timers that are pending at the seal. A model that reviewed the causes of other bugs found the second case
  by reading.
- **Symptom:** A sealed queue's timer runs during a call of its key in the successor. So does a late commit during the call of a successor's timer.
- **Cause:** A successor waits for its predecessors, but a predecessor that gains a message does not wait for its successors.
- **Fix:** Before a consumer that orders by key starts a task, it looks for a running task of that key in its other queues of the topic, in any
  broker group, and waits for it. That covers every reader, and every member that owns both queues.
- **Test:** `SplitTransactionScenarioTest#timerOfASealedQueueWaitsForTheRunningCallInTheSuccessor`, `#lateCommitWaitsForTheRunningTimerInTheSuccessor`
  and `#timersOfASealedQueueOverlapNoCallOfOneMember`.
- **A gap in that fix** (core-rejoined-consumer-overlaps-key-across-seal, found by an independent model that tried to break it): it missed a call whose grant had
  ended, as after a lost lease. Those are searched too (`#successorWaitsForTheTimerCallOfAnEarlierMembership`).
- **Remaining:** Two members that own one of the queues each, `orderedByQueue()` and Remoting consumers.
  `#timersOfASealedQueueOverlapNoCallOfAnotherMember` is an expected failure. These designs were examined in the code, and not built:

  | Design | Obstacle |
  |---|---|
  | Index the timer in the successor | A schedule event has only the low half of the key hash, and the high half selects the queue. Delivery, lookups by id and `verify` take the queue from the record. It cannot cross broker groups |
  | Send a copy to the successor's group | It changes the message id, and a timer then needs two groups to be punctual |
  | Lock the key between the members | Each successor would need its predecessor's group until the last timer, up to 366 days |

- **Failed attempt:** [One member owned all queues](../../experiments/key-exclusion/README.md) of a topic with a sealed queue. The two-member test and 30
  simulator seeds with growth passed. But all other members are then idle until the sealed queue expires, after days or months, so a split
  would lower the capacity that it is meant to raise.
- **No complete fix exists for a move.** Let the sealed queue be in group A and its successor in group B, and let a partition leave one member with each.
  Each group has a majority, and grants its queue to the member that it reaches. P4 requires each to deliver a due timer of the key within 5 s, and
  neither side can learn of the other's call. Release 0.2.0 states this exception to P2. The argument does not cover a split within one group.
- **Cost:** While a topic has sealed queues, each task looks at each sealed range. A waiting key keeps one message, and reads the others again.
