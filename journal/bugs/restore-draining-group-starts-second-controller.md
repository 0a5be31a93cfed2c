# The restore of a draining group started a second controller

- **Found by:** An independent model that tested restores.
- **Symptom:** The controller had moved to a group that was added after the backup. The restored group elected the backup's controller, and both halves acknowledged sends.
- **Cause:** The command asked only the other groups of the backup, and there was none.
- **Fix:** It asks every unselected node of the cluster directory. If one is a member of the controller, it keeps their topology, and refuses a node that they have removed.
- **Test:** `PartialRestoreTest#restoredGroupFindsTheControllerThatHasMovedToAnAddedGroup`.
- **Second case:** The added group was stopped during the restore. It then started with its own controller, and acknowledged sends that nobody read.
  The command now refuses if a stopped, unselected node of an added group may have the controller. If the operator gives that group up, its nodes
  [ask the first group](restore-added-group-acknowledges-lost-sends.md) and refuse requests to their broker and their controller.
  `PartialRestoreTest#restoreRefusesToIgnoreAStoppedGroupThatMayHaveTheController` and `#addedGroupWithTheOldControllerFormsNoSecondCluster` failed without that.
- **Rejected:** A controller that keeps asking its witnesses. By reading, two controllers would then depose each other forever.
- **Cost:** Such a restore with `--node` must name the nodes that it gives up.
