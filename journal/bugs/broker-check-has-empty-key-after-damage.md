# One damaged half message gave a batch of checks an empty key

- **Found by:** an independent model that tested the core.
- **Symptom:** After one flipped byte on the leader, a checker that uses the key rolled back 100 committed orders.
- **Cause:** A failed read replaced all keys of its batch by the empty string, on the assumption that checks use only the id.
- **Fix:** The read is halved until the damaged records are isolated. Their checks wait for the repair. `transaction list` still shows them,
  [marked as unreadable](broker-transaction-list-shows-empty-key.md), so that an operator can decide one that is damaged on all replicas.
- **Test:** `TransactionCheckerTest.unreadableRecordIsCheckedWithItsKeyAfterItsRepair`, which replaces a test of the old behavior.
- **Elsewhere:** `transaction list` blanked whole pages in the same way.
