# A trial restore dropped authentication

- **Found by:** An independent model that tested security.
- **Symptom:** The restored copy of a secured cluster served messages and secrets without a credential.
- **Cause:** The backup did not record that its cluster was secured.
- **Fix:** The manifest records it. A restore secures a new directory and refuses an unsecured one, unless given `--insecure`. For a backup of release 0.2.0, it replays the controller to see whether credentials existed.
- **Test:** `SecuredBackupTest`.
- **Limit, unconfirmed:** A backup of release 0.2.0 whose cluster had only `admin` looks unsecured. A node still starts unsecured if an operator removes its `security-directory`.
