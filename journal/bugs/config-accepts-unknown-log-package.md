# `config set` accepted an unknown package in `log-level`

- **Found by:** an independent model that tested automatic replacement.
- **Symptom:** `log-level=rafd=debug` succeeded, and changed no logger.
- **Cause:** Only the syntax was checked.
- **Fix:** The command refuses a package that its class path lacks.
- **Test:** `ClusterConfigCommandTest`.
- **Limit:** The Java API checks only the syntax. The controller applies that check to its log, where the result must not depend on a node's release.
