# A batch listener acknowledged a batch that PostgreSQL had rolled back

- **Found by:** An independent model that tested the clients. 483 of 500 acknowledged orders had no row.
- **Cause:** The method ignored a duplicate key, as the guide advises. PostgreSQL answers the `COMMIT` of such a transaction with a rollback, and Spring reports a commit.
- **Fix:** While a listener handles several messages, `CommitTracker` sets a savepoint before each commit. If that shows an aborted transaction, the batch fails, and its messages are retried singly.
- **Rejected:** Failing a single message too. A duplicate would block its key forever.
- **Test:** `OrderFlowTest.batchWhoseTransactionIsAbortedIsRetriedSingly`, whose connections imitate PostgreSQL's.
  Without the fix, it times out while it waits for the single retries.
- **Elsewhere:** [Sends](client-spring-delivers-rolled-back-postgres-order.md) read their outcome row.
- **Cost:** One more round trip to the database for each transaction of a batch.
- **Second case:** The starter cannot probe the transactions of a manager that is no bean. `BatchTransactions` now detects them: that batch is repeated singly, and the
  listener gets single messages from then on. That costs one batch of duplicates. `BatchTransactionTest#abortedBatchOfAManagerThatIsNoBeanFails` failed before.
- **Rejected:** A synchronization around the call, which every manager suspends. It makes `JdbcTemplate` keep one connection for the whole call, so a data source that
  routes by thread would write every message to the first one's database. The thread's transaction name has no such effect.
- **No fix exists** for a transaction that leaves no trace in Spring's thread state: a plain JDBC connection, a manager with `SYNCHRONIZATION_NEVER`, or a plain `BatchHandler`.
  The client never has its connection, and the handler's return is its statement that the work is done.
