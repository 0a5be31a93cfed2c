# Two Remoting calls with one key shared a transaction

- **Found by:** an independent model that read [the deduplication of half messages](bug-retried-stock-send-stored-twice.md), which causes it. It was
  reproduced with replayed requests, not with a stock client.
- **Symptom:** two overlapping `sendMessageInTransaction` calls with equal `UNIQ_KEY` and content get one transaction, so one's rollback can discard the
  other's commit. The application must assign the key itself, or send one new object from two threads at once.
- **Cause:** the call id is a hash of the key and the content.
- **Fix:** a half message has a call id only if its key is at most 30 s old, and its acknowledgement is
  [reported as a timer's is](bug-remoting-recall-cancels-acknowledged-timer.md). An attempt that is given another one's transaction asks all nodes. Unless
  a majority of every group excludes another pending or acknowledged attempt, it opens a transaction of its own.
- **Elsewhere:** pending timers were distinguished by their born times, which two threads can share. Each attempt now has a random id.
- **Tests:** `RepeatedSendTest#callsWithOneRecentKeyHaveSeparateTransactions`, which failed before with "transactions of two calls",
  `#simultaneousCallsWithOneKeyHaveSeparateTransactions` and `#callsWithAKeyThatNoRecentCallGeneratedHaveSeparateTransactions`.
- **Cost:** each Remoting half message waits for one more round trip, at most 0.2 s; throughput was not measured. A retry whose first acknowledgement was
  lost in transit, or during any group's outage, opens a second transaction, as in 0.2.0. Half messages and timers share a node's 32,768 reports.
- **Remaining window, unconfirmed:** as for timers, a report times out, and every node that has it is unreachable during the second call.
