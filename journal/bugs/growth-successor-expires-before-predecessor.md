# A successor's message expires before an earlier one of its key (partly fixed)

- **Found by:** An independent model that tested growth.
- **Symptom:** `reset --to-time` replayed `created, shipped`. `paid` had waited in a successor for the transaction of `created`, and had expired first.
- **Cause:** The age of an acknowledged message counted from its send, although that of an unacknowledged one counts from its release.
- **Fix:** The age limit of successors counts from the release for all messages.
- **Test:** `DropPolicyScenarioTest#ageOfAnAcknowledgedMessageThatWaitedCountsFromTheDecision`.
- **Cost:** While a topic has sealed queues, its successors expire nothing by age for one retention time after the release, or after their leader's restart. The size limits still apply.

## A retained sealed queue

- **Symptom:** Another key's unacknowledged message retained a sealed queue, and a replay lacked the part of its successors that had expired by age.
- **Fix:** Successors expire nothing by age until the topic's earlier sealed queues are empty or removed. The leader asks their groups, because a pending timer can keep an empty one for a year.
  Topics without a subscription, or with the `drop` policy, do not wait.
- **Test:** `#replayOfARetainedSealedQueueHasNoGap`, which was an expected failure, and `#pendingTimerOfASealedQueueRetainsNoSuccessor`.
- **Cost:** Acknowledged messages outlive their retention while such a queue has any message, including a fired timer, or while its group is unreachable. A waiting leader sends up to two requests a second.
- **Open:** Successors still expire by size (`#replayOfARetainedSealedQueueHasNoGapAtTheSizeLimit`, expected to fail) and, by reading, for space. Every subscription had acknowledged those messages.
  Retaining them too was rejected without an attempt: it would let one failing key fill the disks of other groups, where no quota counts acknowledged messages.
