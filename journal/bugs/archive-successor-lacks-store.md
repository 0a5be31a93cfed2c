# A node without the group's store could take over

- **Found by:** a model that reviewed the design, by reading.
- **Symptom:** A switchover to a region without `object-store` was accepted. Archived messages were then unreadable, and the disks would fill.
- **Cause:** Nothing told the controller whether a node can use the store.
- **Fix:** A node's region report has its store failure. A switchover waits while a standby node has one that the group's leader lacks, so a shared outage does not block it. A failover never waits.
- **Spares:** A spare without the store also replaced a member. Now a spare reads the store's marker every 5 s, and reports its id. The controller selects it only if the group's leader reports the same id, or none.
  Both are in the answer to a probe, so nothing is replicated. Comparing the settings would miss an unmounted volume, and refuse another endpoint of the same store.
- **Tests:** `ArchiveScenarioTest#switchoverWaitsUntilTheStandbyHasTheStore` and `#spareWithoutTheStoreReplacesNoMember`.
- **Cost:** A spare that has started during an outage of the store replaces no member until that ends.
- **Limit:** A spare or a leader of release 0.4.0 reports no store, and is not checked. An added group cannot tell the cluster's store from an unmounted volume.
