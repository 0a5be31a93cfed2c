# A reset that stopped between two generations left a gap

- **Found by:** An independent model that tested resets under faults, once, at format version 2. These two cases were reproduced in the simulator.
- **Symptom:** The consumer handled 1, 2, 1, 3.
- **Cause:** The sealed queue moved back before its successor. Below format version 3, nothing stopped the members in between. From version 3, they
  continued 4 s after the command had died.
- **Fix:** [Splits and moves](../shards.md) no longer seal a queue, so a key has one queue at any time.
  A reset changes all messages of a key in one command. It is refused while a topic has sealed queues of release 0.3.0.
- **Test:** `ResetFaultScenarioTest#resetThatDiesInOneOfTwoGroupsLeavesNoGap`.
