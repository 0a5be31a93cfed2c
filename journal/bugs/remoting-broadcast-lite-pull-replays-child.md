# A broadcast lite-pull consumer from the first offset repeated a split's child

- **Found by:** An independent model that tested stock clients.
- **Symptom:** With `CONSUME_FROM_FIRST_OFFSET`, a consumer that had committed everything got 200 of its 400 messages again after a split.
- **Cause:** `BroadcastStarts` corrected a first pull at offset 0 only for push consumers. A lite-pull consumer does not answer the request for its offset table, and its 0 may be a seek.
- **Fix:** A subscribed lite-pull consumer without a range query starts the child at its offset in the parent, if it certainly has no offset in the child: it has pulled on this connection before the child existed, or reports the child without an offset.
- **Tests:** `ChildStartScenarioTest`, also for a seek to 0 and a stored 0.
- **Remaining:** A 4.x client reports no offsets. If it has restarted or reconnected since the split, its 0 may be its own, so it repeats the child, and that test is expected to fail. So does a consumer whose pull precedes its heartbeat.
