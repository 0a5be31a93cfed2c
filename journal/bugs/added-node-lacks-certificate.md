# An added node got no certificate, or another admin secret

- **Found by:** A model that read the commands that write security files.
- **Symptom:** With `ca.key` kept offline, `add-spare --hosts` and `add-group --hosts` reported success, and wrote nodes that cannot start. Without `admin.credentials`, they failed after writing `node.yaml`,
  and a standby's `cluster init` generated a second admin secret, which the primary refuses.
- **Cause:** A missing key was taken for an operator's own authority, and a missing admin file for a new cluster.
- **Fix:** `ClusterSecurity.checkCanSecureNewNodes` refuses before anything is written.
- **Test:** `RegionSecurityFilesTest`.
- **Cost:** An operator with an own authority must delete the directory `authority`, and not only its key.
