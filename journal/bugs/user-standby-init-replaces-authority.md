# The standby's `cluster init` replaced the cluster's authority

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** With `ca.key` kept offline, `cluster init --directory shop/standby` overwrote `authority/ca.crt` and the certificate in `admin.credentials`. Every later command failed.
- **Cause:** The check for an existing authority searched only the new nodes for certificates. `cluster secure` had the same gap once the nodes' keys had moved to their hosts.
- **Fix:** Without the key, both commands refuse if `ca.crt`, `admin.credentials` or a node's key of either region exists. `init` checks before it writes anything.
- **Test:** `ClusterAuthorityTest`.
