# A `send` from a `@TransactionalEventListener` was lost

- **Found by:** An independent model that tried to break the fix of [`afterCommit`](client-spring-after-commit-send-lost.md).
- **Symptom:** With auto-commit off, 50 of 50 sends of a `@Transactional` method that such a listener called were accepted and never arrived.
- **Cause:** The listener runs in `afterCompletion`. A method that joins the ended transaction there activates synchronization again, and `CommitTracker` had already forgotten the connection.
- **Fix:** The tracker keeps its mark until the manager has run all callbacks, also after a rollback.
- **Test:** `OrderFlowTest.methodThatJoinsTheCompletedTransactionIsRefused`.
- **Elsewhere, fixed:** [A transaction manager that is no bean](client-spring-after-commit-send-lost.md).
