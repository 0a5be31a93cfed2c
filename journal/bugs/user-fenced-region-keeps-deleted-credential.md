# A fenced region kept a deleted credential

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** Until its rejoin, the old primary accepted a credential that the new primary had deleted. The command named no node.
- **Cause:** A fenced replica applies nothing more, and its node enforced that replica's table.
- **Fix:** A fenced node [permits only what both regions permit](../credential-following.md), and commands ask it.
- **Test:** `CredentialRevocationTest#fencedRegionEnforcesChanges`.
- **Cost:** A fenced node that cannot reach the new primary accepts only `admin`.
