# A `send` in `afterCommit` was lost

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** With auto-commit off, the call succeeded and its message never arrived.
- **Cause:** Spring still shows an active transaction there, but nothing commits the outcome row.
- **Fix:** `send` refuses a call whose transaction has ended.
- **Test:** `OrderFlowTest.sendAfterTheCommitIsRefused`.
- **Elsewhere:** [`afterCompletion`](client-spring-event-listener-send-lost.md). A `@Transactional` method that the callback calls, and that only joins the finished transaction,
  is refused too (`OrderFlowTest.methodThatJoinsTheCommittedTransactionIsRefused`).
- **Second case:** On the stack, a joining `TransactionTemplate`, nested joining methods and another database's transaction all look like `REQUIRES_NEW`, which must work.
  `CommitTracker` now listens to every transaction manager bean, and marks a connection before the first `afterCommit` callback runs. Three tests failed without it:
  `templateThatJoinsTheCommittedTransactionIsRefused`, `nestedScopesThatJoinTheCommittedTransactionAreRefused` and `transactionOfAnotherDatabaseAfterTheCommitIsRefused`.
- **Third case, fixed:** A manager that is no bean has no listener. The starter gets no call between the beginning of its transaction and that `send`,
  and `AbstractPlatformTransactionManager.processCommit` changes no thread-bound state before its callbacks. Inside any such callback, `send` therefore refuses that manager's connection
  if the data source has auto-commit off. With auto-commit, the manager's cleanup commits the row, and the message arrives.
  `sendThatJoinsTheEndedTransactionOfAManagerThatIsNoBeanIsRefused` failed without this, and `callbacksOfAManagerThatIsNoBeanSendWithAutoCommit` covers the other setting.
- **Rejected:** Committing the connection afterward. Inside a second database's callback, that would commit an unfinished transaction.
- **Cost:** Without auto-commit, a callback's `REQUIRES_NEW` is refused too unless its manager is a bean.
