# A split or a move during a reset left a gap

- **Found by:** A model that reviewed the fixes of resets, by reading. It was then reproduced in the simulator.
- **Symptom:** A queue was sealed after the command had checked the layout. The command succeeded, but the successor neither replayed its
  messages nor waited for the replay: "3" arrived before the replayed "1", and "2" was not replayed.
- **Cause:** Only the client compared the layout with the plan's, so the queue was reset as if it were open.
- **Fix:** `CHANGE_PROGRESS` and `RESET_QUEUE` name the plan's layout version, and get `QUEUE_SEALED` if the topic has opened a queue since. The
  command then adds the successors at offset 0, and applies the plan again, with a suspension.
- **Test:** `ResetFaultScenarioTest#resetIncludesTheSuccessorsOfAQueueThatIsSealedDuringIt`.
- **Elsewhere:** `dead-letter redeliver` had it too (`#successorWaitsForARedeliveryThatBeganBeforeTheSeal`).
- **A related refusal:** Right after a split, the removal of an empty sealed queue made a plan stale (`#removalOfAnEmptySealedQueueLeavesAPlanValid`).
  `SplitTopic` had avoided that with a wait of 2 s, which is gone.
- **Cost:** One more field in both requests. Queues that were reset before the seal replay twice.
- **Not tried, by reading:** A leader of version 0.2 ignores the field, and `mqadmin` does not send it. Below format version 3, a seal that is
  logged but not yet applied passes the leader's check.
