# After a restore, a group that the backup lacks acknowledges sends that are not delivered

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** A group that was added after a backup, and kept running through the restore, acknowledged 62 of 132 sends that no consumer
  got. Release 0.2.0 does not do this.
- **Cause:** `GroupRemovalGuard` dropped the restored metadata, and the group kept serving.
- **Fix:** The group records in its log that it is excluded. All of its nodes then refuse broker requests and report `data_lost`, until a controller knows the group again.
  A controller that is still recovering tells the group at its first report.
- **Test:** `PartialRestoreTest#groupThatTheBackupLacksStopsServing`. Without the fix: "Expecting [] to contain [data_lost]".
- **Elsewhere:** The restored cluster can give the id to a new group. The guard compares the initial directory ids (`GroupRemovalGuardTest`, written with the fix), and the controller
  ignores reports of earlier generations (`GrowthTest#reportOfAnEarlierGenerationDoesNotReplaceThatOfAGroupWithTheSameId`, in which no move began without the fix).
- **Rejected:** Removing the guard, because a promotion then deletes all messages of a healthy group.
- **Limit:** A group that reaches no restored node cannot learn of the restore. Below format version 3, only the leader refuses.
- **Cost:** An empty form of the metadata command, and a checkpoint section.
