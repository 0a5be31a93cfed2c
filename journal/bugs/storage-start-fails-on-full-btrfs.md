# A node could not start on a full copy-on-write volume

- **Found by** an independent model that tested storage.
- **Symptom:** Each start exited with "no disk space is left".
- **Cause:** Recovery overwrites metadata files, and nothing released the reserve before the log was open.
- **Fix:** The recovery of the identity, the vote, the state directory and the log each release a part of the reserve when they lack space, and run again.
- **Test:** `RecoveryFaultTest#startReleasesTheReserveIfOverwritesNeedSpace` and `FullVolumeStartTest`, on a simulated file system. An independent model confirmed the fix on btrfs, and found
  [a remaining case](core-btrfs-start-fails-after-reserve.md).
