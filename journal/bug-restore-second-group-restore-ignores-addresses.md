# A group that is restored on new hosts stays unreachable after an earlier restore

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** A group that was restored a second time, at new addresses, stayed unreachable. Release 0.2.0 does not do this.
- **Cause:** `ClusterRestore` derived the plan's version from the backup's time, so it was below that of the running cluster.
- **Fix:** If other groups run, the command moves the restored nodes within their topology, in the next generation. The plan thus also keeps groups and controller members that are newer than the backup.
- **Test:** `PartialRestoreTest#secondRestoreOfAGroupPublishesItsAddresses`. Without the fix, the published addresses still differed after a minute.
- **Rejected:** A version from the current time, which [a fast clock](bug-restore-fast-clock-freezes-topology.md) puts ahead of later generations.
  A leader that publishes its own addresses, because an abandoned copy of the group could then displace the serving one.
- **Limit, unconfirmed:** By reading, the addresses are still ignored if no other node ran during the second restore, or if a promotion precedes the start of the restored nodes. Repeating the restore corrects that.
