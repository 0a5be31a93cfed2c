# Review of backups, restores and promotions

A model that had not written the code read `raft.export`, `ReplicaImport`, `server.backup`, `RecoveryRequests`, `SurvivorPromotion`,
`MetadataRecovery`, `WitnessedReplica` and the rotation of the authority. It did not read the zones, the controller's placement changes,
or the handling of restored offsets in the broker and the RocketMQ adapter.

## Found and fixed

**A backup could preserve damage.** Log entries were verified as they were copied, but checkpoints, queue files and compacted files were not.
A flipped bit on the source passed `verify-backup`, since a chunk's hash is computed afterward, and later backups reused the file. A restore
then wrote it to all three replicas, so no peer could repair it. `StateFileVerifier` now checks each copied file, and the copy moves to
another node. `BackupRestoreTest.damagedFileOfTheSourceIsCopiedFromAnotherNode` failed before that change. The cost of the check was not measured.

After repeated failures, a copy alternated between the two followers. It now tries the leader too.

Snapshots and exports each put a checkpoint's files into their transfer order. `Checkpointer` now does that once.

## Checked by reading, without a finding

- `READ_CHECKPOINT` cannot name a file outside the state directory, and wrong lengths or log positions stop no node.
- A node does not start on an interrupted restore, because the identity is written last.
- A backup includes only committed entries, and starts its log again if the earlier backup's is no prefix of the source's.
- A promotion never leaves a single voter.

## Left open, by reading

- `--rotate-authority switch` does not sync its rename. After a power loss the old key may be in use again, while both authorities are still trusted.
