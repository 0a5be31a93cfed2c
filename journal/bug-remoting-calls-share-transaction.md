# Two Remoting calls with one key can share a transaction

- **Found by:** an independent model that read [the deduplication of half messages](bug-retried-stock-send-stored-twice.md), which causes it. It was
  reproduced with replayed requests, not with a stock client.
- **Symptom:** two overlapping `sendMessageInTransaction` calls with equal `UNIQ_KEY` and content get one transaction, so one's rollback can discard the
  other's commit. The application must assign the key itself, or send one new object from two threads at once.
- **Cause:** the call id is a hash of the key and the content.
- **Partial fix:** a half message has a call id only if the time inside its key is at most 30 s before its born time, modulo 15 minutes. A random key
  of the client's layout thus has one for 1/30 of the time, instead of always.
- **Tests:** `RepeatedSendTest#callsWithAKeyThatNoRecentCallGeneratedHaveSeparateTransactions`; `#callsWithOneRecentKeyHaveSeparateTransactions` is
  expected to fail.
- **Not tried:** [reporting acknowledgements](bug-remoting-recall-cancels-acknowledged-timer.md) of half messages as those of timers are.
