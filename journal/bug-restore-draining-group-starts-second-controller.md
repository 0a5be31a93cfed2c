# The restore of a draining group started a second controller

- **Found by:** An independent model that tested restores.
- **Symptom:** The controller had moved to a group that was added after the backup. The restored group elected the backup's controller, and both halves acknowledged sends.
- **Cause:** The command asked only the other groups of the backup, and there was none.
- **Fix:** It asks every unselected node of the cluster directory. If one is a member of the controller, it keeps their topology, and refuses a node that they have removed.
- **Test:** `PartialRestoreTest#restoredGroupFindsTheControllerThatHasMovedToAnAddedGroup`.
- **Limit, by reading:** If no node of the added group runs during the restore, the command cannot tell this from the restore of a whole cluster.
  That group then still forms a second cluster when it starts.
