# A batch listener acknowledged a batch that PostgreSQL had rolled back

- **Found by:** An independent model that tested the clients. 483 of 500 acknowledged orders had no row.
- **Cause:** The method ignored a duplicate key, as the guide advises. PostgreSQL answers the `COMMIT` of such a transaction with a rollback, and Spring reports a commit.
- **Fix:** While a listener handles several messages, `CommitTracker` sets a savepoint before each commit. If that shows an aborted transaction, the batch fails, and its messages are retried singly.
- **Rejected:** Failing a single message too. A duplicate would block its key forever.
- **Test:** `OrderFlowTest.batchWhoseTransactionIsAbortedIsRetriedSingly`, whose connections imitate PostgreSQL's.
  Without the fix, it times out while it waits for the single retries.
- **Elsewhere:** [Sends](client-spring-delivers-rolled-back-postgres-order.md) read their outcome row.
- **Cost:** One more round trip to the database for each transaction of a batch.
- **Open:** The starter does not see the transactions of a manager that is no bean. `BatchTransactionTest#abortedBatchOfAManagerThatIsNoBeanFails` is expected to fail.
  A plain `BatchHandler` has no fix, since the client never has its connection.
- **Failed attempt:** A synchronization around the call is suspended and resumed by every manager, but both times no connection is bound, so it cannot probe one.
  Failing each batch with an unprobed transaction passed that test, but also failed committed batches, which `#committedBatchOfAManagerThatIsNoBeanSucceeds` now guards.
  Replacing the application's data source beans with proxies was not tried.
