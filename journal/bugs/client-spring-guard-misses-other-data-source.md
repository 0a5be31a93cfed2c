# `send` accepted another database's transaction

- **Found by:** an independent model that tested the native client.
- **Symptom:** With auto-commit off, 1 to 5 of 32 committed payments lost their message.
- **Cause:** The guard took "some transaction is active, and auto-commit is off" for a transaction on its own data source.
- **Fix:** It requires a connection that a JDBC or JPA transaction manager has bound.
- **Test:** `OrderFlowTest.sendInATransactionOfAnotherDatabaseIsRefusedWithoutAutoCommit`. The first case now refuses all 32 calls.
- **Elsewhere:** No other code inspects transactions of Spring.
- **Attempts and cost:** A JTA transaction looks like the faulty case, and is refused too.
