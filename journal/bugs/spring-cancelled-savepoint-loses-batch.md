# A batch was acknowledged after the starter's own savepoint had failed

- **Found by:** An independent model that tested the Spring starter. [The check of a batch's transaction](client-spring-batch-acknowledged-after-rollback.md) caused it; no release has it.
- **Symptom:** PostgreSQL cancelled the starter's `SAVEPOINT`. 60 of 7,600 acknowledged orders had no row.
- **Cause:** `CommitTracker` ignored every failure of that statement except SQLSTATE 25P02. The failure itself aborts the transaction, and the `COMMIT` then rolls back silently.
- **Fix:** Every failure except `SQLFeatureNotSupportedException` fails the batch. Its messages are retried singly, without a savepoint.
- **Test:** `BatchTransactionTest#batchFailsIfItsSavepointFails` in `sdk/spring-boot-starter` failed before.
- **Elsewhere:** The starter ignores no other failure inside an application's transaction. A failed insert of the outcome row marks it as rollback-only.
- **Cost:** If a driver refuses savepoints with another exception, each committed batch is handled again singly.
