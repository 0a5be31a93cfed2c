# A failover revived a deleted credential permanently

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** A deletion while the standby was down gave no warning. After a failover and a rejoin, the credential read messages.
- **Cause:** The command asked only the primary's members, and `rejoin` did not compare the regions' credentials.
- **Fix:** The command names the standby nodes that lack the change. `rejoin` [merges the old primary's changes](../credential-following.md#rejoin), and reports each.
- **Test:** `CredentialRevocationTest#rejoinRepeatsTheChangesThatTheStandbyMissed`, and `CredentialMergeTest` for random histories.
- **Limit:** Between the failover and the rejoin, the named nodes accept the credential. A whole restore revives credentials too, and can only warn of it, since nothing records the later changes.
