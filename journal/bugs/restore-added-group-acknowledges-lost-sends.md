# After a restore, a group that the backup lacks acknowledges sends that are not delivered

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** A group that was added after a backup, and kept running through the restore, acknowledged 62 of 132 sends that no consumer
  got. Release 0.2.0 does not do this.
- **Cause:** `GroupRemovalGuard` dropped the restored metadata, and the group kept serving.
- **Fix:** The group records in its log that it is excluded. All of its nodes then refuse broker requests and report `data_lost`, until a controller knows the group again.
  A controller that is still recovering tells the group at its first report.
- **Test:** `PartialRestoreTest#groupThatTheBackupLacksStopsServing`. Without the fix: "Expecting [] to contain [data_lost]".
- **Elsewhere:** The restored cluster can give the id to a new group. The guard compares the initial directory ids (`GroupRemovalGuardTest`, written with the fix), and the controller
  ignores reports of earlier generations (`RecoveryTest#reportOfAnEarlierGenerationDoesNotReplaceThatOfAGroupWithTheSameId`, in which no move began without the fix).
- **Rejected:** Removing the guard, because a promotion then deletes all messages of a healthy group.
- **Second case:** A group that started after the restore acknowledged sends until the controller or another group answered its leader. Each node of an added group
  now asks the first group every second (`ExclusionProbe`), and serves as a leader only after the first answers. That needs no log entry, so it also holds below format version 3.
  `PartialRestoreTest#groupThatTheBackupLacksAcknowledgesNothingDuringAnOutageOfTheController` failed without it; see also `ExclusionProbeTest`.
- **No fix exists** while the group reaches no node that has begun the new restore generation. It then has the same files, and gets the same answers, as during an outage of the other nodes,
  in which it [must serve](../../docs/operators/operations.md#without-the-controller). It learns of the restore within a second of reaching such a node.
  `PartialRestoreTest#groupThatTheBackupLacksAcknowledgesNothingWithoutARestoredNode` shows that case, and is expected to fail.
- **Cost:** An empty form of the metadata command, and a checkpoint section. Three small requests per second from each node of an added group. While two nodes of the first group are silent,
  such a node serves as a leader only 3 s after its start.
