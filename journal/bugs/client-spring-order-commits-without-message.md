# A Spring order committed without its message

- **Found by:** an independent model that tested the native client.
- **Symptom:** With one instance paused, 15 of 3,355 committed orders had no message.
- **Cause:** The check had inserted its `FALSE` row first. `send` let its own `DuplicateKeyException` escape, the application took that for
  a repeated order, and the transaction committed.
- **Fix:** A failed insert marks the connection as rollback-only, and a duplicate becomes `ConcurrencyFailureException`. `beforeCommit`
  checks that flag too, because JPA's manager does not. A rollback to a savepoint clears it, together with the send.
- **Test:** `OrderFlowTest.transactionCannotCommitAfterACheckHasRolledItsMessagesBack`. The first case then had 0 such orders among 2,735,
  and 11 that a check rolled back.
- **Elsewhere:** `SqlLedger` already rolled back. A failed `prepare` stores no row and marks nothing, so the application may repeat that
  send.
- **Attempts and cost:** The JPA path is by reading only.
