# A node cannot start on a full copy-on-write volume

- **Found by** an independent model that tested storage.
- **Symptom:** Each start exits with "no disk space is left".
- **Cause:** Recovery overwrites metadata files, and nothing releases the reserve before the log is open.
- **Fix:** None was attempted. Deleting `broker/log/reserve` should let the node start.
- **Test:** `RecoveryFaultTest#startReleasesTheReserveIfOverwritesNeedSpace`.

The test is an expected failure.
