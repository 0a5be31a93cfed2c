# A backup failed if the controller moved meanwhile

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** During `remove-group`, a backup failed after its whole copy with "no majority of the controller answers", although the cluster was healthy.
- **Cause:** The command kept asking the controller's members as of its start.
- **Fix:** It reads the current plan before each query of the controller.
- **Test:** `PartialRestoreTest#backupFollowsAControllerThatMovesAfterItsStart`.
- **Cost:** One status request to each node for each of those queries, which waits up to 2 s for a silent node.
