# A reset that stopped between two generations left a gap

- **Found by:** An independent model that tested resets under faults, once, at format version 2. These two cases were reproduced in the simulator.
- **Symptom:** The consumer handled 1, 2, 1, 3.
- **Cause:** The sealed queue moved back before its successor. Below format version 3, nothing stopped the members in between. From version 3, they
  continued 4 s after the command had died.
- **Fix:** A reset that replays a sealed queue first moves the successors back, newest first. Below format version 3, it is refused while the
  subscription has members.
- **Test:** `ResetFaultScenarioTest#resetThatDiesAfterItsFirstChangeLeavesNoGap` and `#replayOfASealedQueueBelowFormatVersion3NeedsStoppedConsumers`.
- **Cost:** One more request for each generation and broker group. During an upgrade, such a reset needs stopped consumers.
- **Remaining, by reading:** A command that dies before it has replayed single keys below a successor's planned offset, or during a forward
  reset, can leave a gap until it is repeated. Below format version 3, so can a consumer that starts during the reset.
