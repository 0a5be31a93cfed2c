# A trial restore dropped authentication

- **Found by:** An independent model that tested security.
- **Symptom:** The restored copy of a secured cluster served messages and secrets without a credential.
- **Cause:** The backup did not record that its cluster was secured.
- **Fix:** The manifest records it. A restore secures a new directory and refuses an unsecured one, unless given `--insecure`. For a backup of release 0.2.0, it replays the controller to see whether credentials existed.
- **Test:** `SecuredBackupTest`.
- **Open:** A backup of release 0.2.0 whose cluster had only `admin` looks unsecured, because its content is that of an unsecured cluster's backup. Securing both would break
  the restore of unsecured clusters. `SecuredBackupTest#oldBackupOfAClusterWithOnlyTheAdministratorIsSecured` is expected to fail.
- **Not a bug:** A node starts unsecured if an operator removes its `security-directory`, since that setting is what turns security on.
