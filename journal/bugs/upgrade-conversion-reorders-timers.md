# The conversion of sealed queues stores a key's timers out of due-time order

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-conversion-reorders-timers`.
- **Symptom:** A timer from before a split of 0.3.0 precedes a timer of its key from after the split that was due earlier, in every later replay.
- **Cause:** Until the conversion, a timer fires into its sealed queue, and the merge concatenates the queues.
- **Partly fixed:** The redirection of timers waited for the copy of a gathered queue's history, which can take hours. It now follows the gather at once
  (`GatherTest#timersKeepTheirOrderWhileTheHistoryOfASealedQueueIsCopied`).
- **Open:** Timers that fire before the finalization, or before their queue is gathered. Release 0.3.0 documented this order.
  - Below format version 4, a firing must have the effect that it has in 0.3.0, so a consumer with a backlog gets that order whatever the merge does later.
  - A merge by time needs one offset shift for each alternation between the queues, in replicated state and in each key lease. A subscription that has finished the sealed queue but lags in the successor
    would also need one acknowledged range for each, beyond the limit of 1,024, and would repeat timers. This was analyzed, and not built.
  - Appending such timers behind the successor's messages, as for those behind an open transaction, only inverts other pairs.
  - Holding a sealed queue's timers until the redirection would keep the order, but makes them late until an operator finalizes, and cannot help those that 0.3.0 has fired.
  - No merge keeps both the order and each subscription's progress. With the sealed timers `a1, a2` and the successor's `b1, b2`, due as `b1, a1, b2, a2`, a Remoting consumer that has finished only the sealed queue
    has no single offset in the merged one. A fix must therefore repeat messages. That is permitted, so one is possible: it needs a merge page that alternates between ranks, a replicated table of shifts, and a new checkpoint form.
- **Test:** `MergeScenarioTest#mergeKeepsTheDueTimeOrderOfAKeysTimers` is expected to fail.
