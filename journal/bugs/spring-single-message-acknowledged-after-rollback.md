# A Spring listener acknowledged a single message whose transaction PostgreSQL had rolled back

- **Found by:** A model that compared the manual with the promises.
- **Symptom:** The method caught any failed statement, such as a violated foreign key. The message was acknowledged, and none of its rows existed.
- **Cause:** [The check of batches](client-spring-batch-acknowledged-after-rollback.md) exempted single messages, so that an ignored duplicate key would not block its key forever.
- **Fix:** Single messages get the same savepoint. PostgreSQL's driver gives the transaction's first failure as the cause of SQLSTATE 25P02, so only a duplicate key (23505) is exempt.
- **Rejected:** Failing a single message at every failed savepoint, as a batch does. Some servers refuse savepoints that their driver offers, and every message would then
  commit and fail forever. Such a failure counts only on PostgreSQL, where it aborts the transaction itself.
- **Test:** `BatchTransactionTest#singleMessageFailsIfItsTransactionIsAborted`
- **Cost:** One more round trip to the database for each transaction. A method that skips a bad message by catching its failure must now roll back explicitly.
- **Remains:** As for batches, the starter cannot probe a connection that no transaction manager bean controls.
