# A client kept a retired secret

- **Symptom:** After `credential rotate`, a replaced credentials file and `credential retire`, a running Java client's consumers ended and all of its sends failed.
- **Cause:** It read the authorities in the file again, but not the secret.
- **Fix:** It reads the secret for each connection. `retire` first names each node's connections with the previous secret.
- **Test:** `CredentialCommandTest#runningClientSurvivesTheRetirementOfTheSecretThatItsFileHad`.
- **Rejected:** Sharing the authorities' cache of one second. A connection within that second would be refused, and that ends a consumer.
- **Elsewhere:** A file that is unreadable, incomplete or of another credential leaves the last secret in use. Sessions belong to a credential, so its name cannot change.
