# `mqadmin`'s reset skipped a message that waited for a transaction

- **Found by:** An independent model that tested the clients.
- **Symptom:** A transaction was open at a split. After `resetOffsetByTime` to a time before its commit, a consumer got `created, shipped` without `paid`.
- **Cause:** The node found each queue's offset alone, and stored it with a plain `CHANGE_PROGRESS`. Only the native command kept a sealed queue's pending keys unacknowledged in its successors.
- **Fix:** The node applies its plan with the native command's `SubscriptionReset`, and then moves its members to the offsets that were stored.
  If keys have moved between broker groups, each of the tool's requests resets the whole topic, so their order and pace do not matter.
- **Tests:** `OffsetSequenceTest#resetKeepsWaitingMessagesInEachOrderOfBrokerGroups` and `#resetMovesAMemberBeforeTheMessagesThatWaitForATransaction`. Both failed without the fix.
- **Elsewhere, by reading:** No gRPC request resets progress. `updateConsumeOffset`, and a reset with a queue id or an offset, move only the queues that they name, as `--queue` does.
  A tool that calls `updateConsumeOffset` for each queue, such as `resetOffsetByTimestampOld`, can therefore still skip such a message.
- **Cost:** After a move, running consumers may begin the replay once for each broker group, and the reset needs all of the topic's groups. The tool prints the planned offsets, not the lower stored ones.
  Below format version 3, the tool's reset is refused where the native one is.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** A waiting message enters its key's one queue above any offset that a reset stores. `OffsetSequenceTest#resetToTheEndKeepsTheMessagesThatWaitForATransaction` resets with the tool's request; a commit for each queue has the same effect.
