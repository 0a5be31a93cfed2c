# Two Remoting calls with one key shared a transaction

- **Found by:** an independent model that read [the deduplication of half messages](retried-stock-send-stored-twice.md), which causes it. It was
  reproduced with replayed requests, not with a stock client.
- **Symptom:** two overlapping `sendMessageInTransaction` calls with equal `UNIQ_KEY` and content get one transaction, so one's rollback can discard the
  other's commit. The application must assign the key itself, or send one new object from two threads at once.
- **Cause:** the call id is a hash of the key and the content.
- **Fix:** a half message has a call id only if its key is at most 30 s old, and its acknowledgement is
  [reported as a timer's is](remoting-recall-cancels-acknowledged-timer.md). An attempt that is given another one's transaction asks all nodes. It keeps
  that transaction if a majority of the storing group excludes another pending or acknowledged attempt. Otherwise it opens its own, if its client
  answers a probe, and fails with code 1 if not.
- **Too broad at first:** the first version needed a majority of every group and sent no probe. A retry during an unrelated group's outage, and an
  abandoned attempt that arrived after its acknowledged retry, each opened a second transaction.
- **No rule avoids both loss and duplicates:** a call whose acknowledgement is lost in transit sends the same requests as two calls with one key whose
  first decision is lost. `DefaultMQProducerImpl.sendKernelImpl` sends no attempt number, and `endTransaction` is one-way. The first history needs one
  message and the second two, so both get two. A build that always shared the transaction passed the test of the first and failed both tests of two calls.
- **Elsewhere:** pending timers were distinguished by their born times, which two threads can share. Each attempt now has a random id.
- **Tests:** in `RepeatedSendTest`, `callsWithOneRecentKeyHaveSeparateTransactions`, `simultaneousCallsWithOneKeyHaveSeparateTransactions`,
  `abandonedAttemptOfAnAcknowledgedHalfMessageOpensNoTransaction` and `attemptsShareOneTransactionDuringTheOutageOfAnotherGroup` each failed without their
  part of the fix. `retryJoinsATransactionWhoseAcknowledgementIsLostInTransit` is expected to fail.
- **Cost:** each Remoting half message waits for one more round trip; throughput was not measured. Half messages and timers share a node's
  32,768 reports.
- **Second case, fixed:** a node acknowledged after 0.2 s even if [no majority had its report](remoting-recall-cancels-overlapping-timer.md), so a
  second call could still join the transaction. That file also has the open case of a forgotten fence.
- **Fix, in 0.4.0:** [attempts are related in apply](../send-attempts.md), and Remoting attempts never share a transaction, so no report or fence can be forgotten. Each opens its own, and one that is
  never acknowledged is rolled back. `AttemptTrackingTest#callsWithOneAssignableIdNeverShareATransaction` shows the rule. No history was found in which 0.3.0 still shared one.
  Its remaining defect was the converse: `retryOfAHalfMessageWithAnOldKeyLeavesOneTransaction` failed before, with two open transactions.
