# A `send` in `afterCommit` was lost

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** With auto-commit off, the call succeeded and its message never arrived.
- **Cause:** Spring still shows an active transaction there, but nothing commits the outcome row.
- **Fix:** `send` refuses a call whose innermost transactional stack frame is that callback.
- **Test:** `OrderFlowTest.sendAfterTheCommitIsRefused`.
- **Elsewhere:** [`afterCompletion`](bug-client-spring-event-listener-send-lost.md). A `@Transactional` method that the callback calls, and that only joins the finished transaction,
  is refused too (`OrderFlowTest.methodThatJoinsTheCommittedTransactionIsRefused`).
- **Second case:** On the stack, a joining `TransactionTemplate`, nested joining methods and another database's transaction all look like `REQUIRES_NEW`, which must work.
  `CommitTracker` now listens to every transaction manager bean, and marks a connection before the first `afterCommit` callback runs. Three tests failed without it:
  `templateThatJoinsTheCommittedTransactionIsRefused`, `nestedScopesThatJoinTheCommittedTransactionAreRefused` and `transactionOfAnotherDatabaseAfterTheCommitIsRefused`.
- **Limit:** Only the stack is checked for a manager that is no bean. The starter gets no call between the beginning of its transaction and that `send`,
  and `AbstractPlatformTransactionManager.processCommit` changes no thread-bound state before its callbacks.
- **Attempts and cost:** Committing the connection afterward was rejected: inside a second database's callback, that would commit an
  unfinished transaction.
