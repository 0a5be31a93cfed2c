# A switchover split the backups into two lineages

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** In an object store, `--keep` never deleted the backups from before a switchover, and `restore` took them for those of a restored copy.
- **Cause:** One lineage needed the same restore generation and a common node. A switchover replaces all nodes, and a failover also begins a generation.
- **Fix:** A manifest records the region plan. `BackupOrigin` compares the nodes of both regions, accepts a generation that a failover has begun, and needs no common node in generation 0, which no restored copy has.
  A lineage is transitive, so nodes may be replaced between backups. While the old primary is fenced, `--keep` spares its backups, which may be the only copy of unshipped messages.
- **Rejected:** A lineage id in the replicated state needs format version 5, and a restore would have to replace it.
- **Test:** `BackupOriginTest`, and `StandbyCommandTest#storedBackupsHaveOneLineageAcrossASwitchoverAndAFailover`.
- **Limit:** A promotion of the controller still begins a lineage. So does, after a restore or failover, the replacement of all nodes between two backups. Both keep backups and refuse a default.
