# A new Remoting group skipped a message that waited behind a sealed queue's transaction

- **Found by:** A developer who wrote the test of a known issue. That named only an incomplete upgrade, but the gap also showed at format version 3.
- **Symptom:** In queues of over 100,000 messages, a new group of a stock 5.5.1 orderly consumer received `created, shipped`, without `paid`.
- **Cause:** `created` enters the sealed queue at its commit, after the group's start. The [native fix](growth-latest-start-skips-waiting-message.md) applies to joins, which Remoting consumers do not send.
- **Fix:** `FirstOffsets` starts a successor at its first message if a predecessor has a held key, has released a message since the group subscribed, or cannot be read. That needs no new command, so it does not depend on the format version.
- **Test:** `OffsetSequenceTest#newGroupStartsBeforeTheMessagesBehindASealedQueuesTransaction` failed without the fix, with the commit before and after the successor's start. It runs at format version 3 only.
  `#newGroupStartsAtTheEndOfASuccessorThatAwaitsNoTransaction` shows that other starts are unchanged.
- **Elsewhere:** A new broadcast consumer had the gap in queues of any length, and now takes the same check (`#newBroadcastConsumerStartsBeforeTheMessagesBehindASealedQueuesTransaction`, which failed without it).
  A new gRPC group starts at the oldest message.
- **Remaining case, by reading:** The time of `CONSUME_FROM_TIMESTAMP` is unknown to the node, so a commit between that time and the subscription still leaves the gap.
- **Cost:** Such a consumer reads the whole successor, also while a predecessor's broker group is down. A start at a successor's end takes three more requests for each predecessor.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** The transaction and the messages behind it enter one queue together. `OffsetSequenceTest#newGroupStartsBeforeTheMessagesBehindATransactionOfTheParent`, and `#startByTimeInAChildPrecedesATransactionOfTheParent` for the remaining case.
