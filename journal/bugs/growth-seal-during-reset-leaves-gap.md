# A split or a move during a reset left a gap

- **Found by:** A model that reviewed the fixes of resets, by reading. It was then reproduced in the simulator.
- **Symptom:** A queue was sealed after the command had checked the layout. The command succeeded, but the successor neither replayed its
  messages nor waited for the replay: "3" arrived before the replayed "1", and "2" was not replayed.
- **Cause:** Only the client compared the layout with the plan's, so the queue was reset as if it were open.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  Offsets survive both, so the command applies its plan to the children, or in the new owner.
- **Test:** `ResetFaultScenarioTest#resetFollowsAQueueThatIsSplitOrMovedDuringIt`.
