# `cluster secure` did not list the standby's changed nodes

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** After `--rotate-admin`, the operator copied the listed directories. The standby kept the leaked secret, and refused the failover. Rotations of the authority and renewals had the same gap.
- **Cause:** `ClusterSecurity` changed the second region's files, and discarded that result.
- **Fix:** One loop over `ClusterDirectory.listRegions` changes and lists the nodes. `--rotate-admin` also names the removed nodes, whose files it does not change.
- **Test:** `RegionSecurityFilesTest`.
