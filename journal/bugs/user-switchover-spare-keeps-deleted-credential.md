# A spare of the standby region kept a deleted credential

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** After a switchover, the former primary's spare accepted a deleted credential and refused a new one. No command named it.
- **Cause:** A spare got credentials only from the controller's probes, which stay in the primary region. Commands waited only for the primary's members.
- **Fix:** Every spare [follows a member's credentials](../credential-following.md), and commands ask the spares and both regions.
- **Test:** `CredentialRevocationTest#bothRegionsAndTheirSparesEnforceChangesBeforeAndAfterASwitchover`.
- **Cost:** A spare that reaches no current member for 10 s serves its metrics only to `admin`.
