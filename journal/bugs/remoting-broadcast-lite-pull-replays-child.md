# A broadcast lite-pull consumer from the first offset repeated a split's child

- **Found by:** An independent model that tested stock clients.
- **Symptom:** With `CONSUME_FROM_FIRST_OFFSET`, a consumer that had committed everything got 200 of its 400 messages again after a split.
- **Cause:** `BroadcastStarts` corrected a first pull at offset 0 only for push consumers. A lite-pull consumer does not answer the request for its offset table, and its 0 may be a seek.
- **Fix:** A subscribed lite-pull consumer without a range query starts the child at its offset in the parent, if it certainly has no offset in the child: it has pulled on this connection before the child existed, or reports the child without an offset.
- **Tests:** `ChildStartScenarioTest`, also for a seek to 0 and a stored 0.
- **Remaining:** A 4.x client reports no offsets. If it has restarted or reconnected since the split, its 0 may be its own, so it repeats the child, and that test is expected to fail. So does a consumer whose pull precedes its heartbeat.
- **Why no node can fix the 4.x case:** Take two consumers that have finished the parent and then restart. The first has no offset in the child. The second has called `commit(Map)` with 0 for the child, to replay it.
  The bytecode of client 4.9.8 shows that a node cannot tell them apart:
  - A broadcast consumer's commit goes to its local offset store, and needs no range query.
  - `computePullFromWhereWithException` returns 0 for both without a request, and a lite pull always has a commit offset of 0.
  - `getConsumerStatus` and `resetOffset` serve no lite-pull consumer, and its `consumerRunningInfo` has only properties and subscriptions.

  Both thus get the same responses, whatever state the cluster keeps. Starting at the parent's offset would withhold the second's replay, and starting at 0 repeats messages for the first. The node chooses the repetition.
