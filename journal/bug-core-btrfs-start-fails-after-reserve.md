# A node cannot start on a full copy-on-write volume once its reserve is used up

- **Found by:** An independent model that tried to break [the earlier fix](bug-storage-start-fails-on-full-btrfs.md) on btrfs.
- **Symptom:** Another program refilled the volume before each restart. Two or three starts succeeded, and the next exited with "no disk space is left". Nothing is lost.
- **Cause:** Each start rewrites files and releases reserve space, which the other program then takes.
- **Fix:** None; the bug is open, and no fix was tried. A log must store a new write epoch before it opens, so a fix needs a replica that runs without its log until there is space.
  Using the controller's reserve too would only postpone the failure.
- **Test:** `RecoveryFaultTest#startNeedsNoSpaceOnceTheReserveIsUsedUp`, an expected failure.
