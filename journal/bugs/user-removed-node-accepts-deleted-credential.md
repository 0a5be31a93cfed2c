# A removed node accepted a deleted credential

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** After `standby remove` or `remove-group`, a deleted credential sent messages to the cluster through a removed node's RocketMQ port.
- **Cause:** A node took its credentials only from its group's log, which a removed node no longer receives. Its adapter forwards with the node's certificate.
- **Fix:** A node without a current log [follows another node's credentials](../credential-following.md). A removed one accepts only `admin` 10 s after the last answer, and a command waits for it or names it.
- **Test:** `CredentialRevocationTest#removedStandbyEnforcesChanges` and `#removedGroupAndRemovedSpareEnforceChanges`.
- **Cost:** Five small requests a second from each such node. For 10 s after one has stopped, a change of credentials takes 3 s and names it.
