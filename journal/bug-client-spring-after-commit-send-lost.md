# A `send` in `afterCommit` was lost

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** With auto-commit off, the call succeeded and its message never arrived.
- **Cause:** Spring still shows an active transaction there, but nothing commits the outcome row.
- **Fix:** `send` refuses a call whose innermost transactional stack frame is that callback.
- **Test:** `OrderFlowTest.sendAfterTheCommitIsRefused`.
- **Elsewhere:** `afterCompletion` was already refused. A `@Transactional` method that the callback calls, and that only joins the finished transaction,
  is refused too (`OrderFlowTest.methodThatJoinsTheCommittedTransactionIsRefused`).
- **Remaining, by reading:** A joining `TransactionTemplate`, or two nested joining methods. Spring exposes only the innermost method's status, so these look like calls
  inside `REQUIRES_NEW`, which must work. The message then has the fate of that method's database writes.
- **Attempts and cost:** Committing the connection afterward was rejected: inside a second database's callback, that would commit an
  unfinished transaction.
