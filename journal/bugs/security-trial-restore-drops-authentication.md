# A trial restore dropped authentication

- **Found by:** An independent model that tested security.
- **Symptom:** The restored copy of a secured cluster served messages and secrets without a credential.
- **Cause:** The backup did not record that its cluster was secured.
- **Fix:** The manifest records it. A restore secures a new directory and refuses an unsecured one, unless given `--insecure`.
- **Test:** `SecuredBackupTest`.
- **Second case:** A backup of release 0.2.0 lacks that field, and now counts as secured. `SecuredBackupTest#backupOfUnknownSecurityIsRestoredAsAnOpenClusterOnlyOnRequest`
  replaces the expected failure.
- **Failed attempts:** Inferring it from the controller's credentials, then from producer sessions in the log, then from those in the checkpoint. Each missed a case, and a cluster with
  only `admin` and no producer leaves no trace. The wrong guess was that an unsecured backup must restore without a flag. That code is deleted.
- **Not a bug:** A node starts unsecured if an operator removes its `security-directory`, since that setting is what turns security on.
