# The message of an order that PostgreSQL rolled back was delivered

- **Found by:** an independent model that tested the native client.
- **Symptom:** A later `beforeCommit` callback ignored a failed statement. PostgreSQL answered `COMMIT` with a rollback, and the message
  arrived.
- **Cause:** The decision rested on Spring's status and on a row that was read before the commit.
- **Fix:** `DecisionSender` reads the row on another connection after the completion, for up to 1,000 transactions in one query.
- **Test:** `OrderFlowTest.silentRollbackAtTheCommitSendsNothing`. The first case passes on PostgreSQL 15.
- **Elsewhere:** A second database's transaction inside the order's one committed the message in the same way:
  `commitOfAnotherDatabaseInsideTheTransactionSendsNothing`.
- **Attempts and cost:** Rejected by reasoning: reading on the transaction's own connection, which fails that second case, and a small pool
  of threads with one query each, which gets too small a share of a busy connection pool. The commit now waits for one more connection. A
  data source that selects its database by thread no longer works at all; before, its checks were already wrong.
