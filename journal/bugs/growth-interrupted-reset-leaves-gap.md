# A reset that stopped between two generations left a gap

- **Found by:** An independent model that tested resets under faults, once, at format version 2. These two cases were reproduced in the simulator.
- **Symptom:** The consumer handled 1, 2, 1, 3.
- **Cause:** The sealed queue moved back before its successor. Below format version 3, nothing stopped the members in between. From version 3, they
  continued 4 s after the command had died.
- **Fix:** A reset that replays a sealed queue first moves the successors back, newest first. Below format version 3, it is refused while the
  subscription has members.
- **Test:** `ResetFaultScenarioTest#resetThatDiesAfterItsFirstChangeLeavesNoGap` and `#replayOfASealedQueueBelowFormatVersion3NeedsStoppedConsumers`.
- **Third case, fixed:** The early step moved a successor only to its planned offset. A command that died after the sealed queue's change left
  that queue's keys acknowledged below it, so "1" was replayed without "2" and "3". The command now predicts each generation's keys first, with
  assumed watermarks in `DESCRIBE_HANDOVER` and a dry run of `RESET_QUEUE`. `#resetThatDiesLeavesNoGapBelowTheOffsetOfASuccessor` and
  `#resetThatDiesLeavesNoGapInAThirdGeneration` stop the command after each of its requests, and failed without the fix.
- **Rejected:** Moving all successors to offset 0 first, because Remoting consumers are not suspended, and would receive those messages. A suspension
  that outlasts the command would stop the subscription until an operator notices.
- **No bug:** A forward reset that dies has skipped only messages that the operator selected, and the oldest of each key first.
- **Cost:** Up to two more requests for each generation and broker group, and two more index scans of a successor that replays single keys. During an
  upgrade, such a reset needs stopped consumers.
- **Not tried, by reading:** The prediction misses that a middle generation replays all keys because the consumer group lacks memory for ranges, or because
  over 16,384 messages of single keys are replayed in an earlier middle one. A death right after that generation's change then leaves a gap in the replay.
  Below format version 3, a consumer that starts during the reset is not suspended.
