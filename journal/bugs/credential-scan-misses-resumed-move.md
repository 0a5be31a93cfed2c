# The search for a logged change of credentials missed one command

- **Found by:** A model that read the recovery of lost moves.
- **Symptom:** By reading: a node that crashed before it had written `credential-version` accepted a deleted credential until it found a leader, if command 159 had carried the deletion.
- **Cause:** `CredentialVersionFile.scanLog` decoded only `UPDATE_METADATA`. So did the rejoin's search for the last shared metadata version.
- **Fix:** Both use `MetadataCommands`, which decodes each command that carries an update.
- **Test:** `CredentialVersionFileTest`. The rejoin's case has no test.
