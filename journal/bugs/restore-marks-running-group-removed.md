# The restore of one group marked a serving group as removed

- **Found by:** An independent model that tested restores.
- **Symptom:** A group that was added after the backup got `removed` files. `cluster start` and `cluster secure` then skipped its nodes, and 93 of 300 sends failed.
- **Cause:** The command marked every configured node that the backup lacks.
- **Fix:** The markers follow the backup only if all of its nodes are restored, and the running topology if a member of the controller survives.
  Otherwise the command marks only groups that were removed before the backup.
- **Test:** `PartialRestoreTest#restoreOfOneGroupDoesNotMarkAStoppedAddedGroupAsRemoved` and `#restoredGroupFindsTheControllerThatHasMovedToAnAddedGroup`.
- **Elsewhere:** The same cause erased the markers of a group that had been removed after the backup. A script showed that before this fix, with and without a running controller,
  and not after it (`PartialRestoreTest#restoreOfOneGroupKeepsTheMarkersOfAGroupThatWasRemovedAfterTheBackup`).
