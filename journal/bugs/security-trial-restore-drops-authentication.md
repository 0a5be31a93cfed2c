# A trial restore dropped authentication

- **Found by:** An independent model that tested security.
- **Symptom:** The restored copy of a secured cluster served messages and secrets without a credential.
- **Cause:** The backup did not record that its cluster was secured.
- **Fix:** The manifest records it. A restore secures a new directory and refuses an unsecured one, unless given `--insecure`. For a backup of release 0.2.0, it replays the controller to see whether credentials existed.
- **Test:** `SecuredBackupTest`.
- **Second case:** A cluster of release 0.2.0 that had only `admin` looked unsecured. Its log names the credential of each producer session, so the restore now searches for one
  (`SecuredBackupTest#oldBackupWithAMessageOfTheAdministratorIsSecured`). That reads the log of an unsecured 0.2.0 backup once more.
- **Third case:** A producer that has run for long is only in the checkpoint, which is now searched too (`SecuredBackupTest#oldBackupWithASessionOnlyInItsCheckpointIsSecured`).
- **Open:** If no such session is left in the checkpoint or the log, the manifest, the metadata and the commands are those of an unsecured cluster. Securing both would break the documented
  restore of unsecured clusters. `SecuredBackupTest#oldBackupOfAClusterWithOnlyTheAdministratorIsSecured` shows that for a cluster without a producer, for which no fix exists, and is expected to fail.
- **Not a bug:** A node starts unsecured if an operator removes its `security-directory`, since that setting is what turns security on.
