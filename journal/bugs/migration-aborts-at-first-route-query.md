# A migration on a busy machine aborted with "found no route"

- **Found by:** An independent model that tested the migration, once; and one run of `MigrationScenarioTest#verifiesTheCertificatesOfASecuredTarget`.
- **Cause, inferred:** A topic's first route query timed out, and was not repeated. The client's log is lost.
- **Fix:** It gets three attempts.
- **Test:** None shows it deterministically.
