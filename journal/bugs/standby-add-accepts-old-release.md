# `standby add` accepted nodes of an earlier release

- **Found by:** an independent model that tested the upgrade, on real processes.
- **Symptom:** at format version 5, the added nodes of 0.4.0 exited, and the command waited for its timeout.
- **Cause:** unlike `replace-node` and `add-group`, it did not compare their format versions.
- **Fix:** it makes the same check against the controller's version, before any change.
- **Test:** `StandbyReleaseTest.nodeWithoutTheClustersFormatVersionIsRefused`, in which a proxy lowers a node's reported version.
