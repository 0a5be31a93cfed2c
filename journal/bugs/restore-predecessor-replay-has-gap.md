# Restoring only a predecessor's group replays a key with a gap (open)

- **Found by:** A model that read the code. A developer reproduced it in the simulator.
- **Symptom:** A key moved to another broker group between its messages 1 and 2. After only the first group was restored, the handler saw 1, 2, 1, 3.
- **Cause:** The restored group returns to the backup's progress in its sealed queue, while the successor's group keeps its own. Every message is delivered, and the repeated ones had been acknowledged.
- **Test:** `RestoreScenarioTest#replayOfARestoredPredecessorHasNoGap`, which is expected to fail.
- **Open, without an attempt in code.** Two designs were rejected:
  - Skipping the sealed queue if its successor's handover is complete. The same state follows a reset of that queue alone, and keys pass one by one before the handover is complete, so this could skip a message that is still due.
  - Moving the successors back. Only an operator's client can reset a subscription in several groups, with its suspensions and fencing, so the restored group would need a new protocol. The successors' messages may also have expired.
- **Not affected:** A restore of all groups, and a sealed queue that the controller has removed since the backup.
