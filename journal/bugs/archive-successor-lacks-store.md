# A node without the group's store could take over

- **Found by:** a model that reviewed the design, by reading.
- **Symptom:** A switchover to a region without `object-store` was accepted. Archived messages were then unreadable, and the disks would fill.
- **Cause:** Nothing told the controller whether a node can use the store.
- **Fix:** A node's region report has its store failure. A switchover waits while a standby node has one that the group's leader lacks, so a shared outage does not block it. A failover never waits.
- **Test:** `ArchiveScenarioTest#switchoverWaitsUntilTheStandbyHasTheStore`.
- **Open:** A spare without the store still replaces a member, and health names it only then: `ArchiveScenarioTest#spareWithoutTheStoreReplacesNoMember`. A spare has no group's state, so the fix needs
  the store's id in the replicated `NodeProfile`. That would also let an added group tell the cluster's store from an unmounted volume.
