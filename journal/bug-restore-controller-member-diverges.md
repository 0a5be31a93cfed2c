# The controller member of a restored group never rejoined

- **Found by:** A model that examined why the test of [a second restore](bug-restore-second-group-restore-ignores-addresses.md) failed by chance.
- **Symptom:** After the restore of one broker group, its controller replica reported `log_diverged`, and the cluster stayed unhealthy.
- **Cause:** A restored log ends with a membership entry in the next term. If the running controller had held an election since the backup, it had other entries in that term.
- **Fix:** If a majority of the controller runs in other groups, the restored node gets an empty controller replica, which copies theirs.
- **Test:** `PartialRestoreTest#restoredMemberRejoinsAControllerThatHasElectedAnotherLeader`.
- **Rejected:** A much higher term for that entry. A promotion would then prefer the restored log to a newer surviving one.
- **Limit, by reading:** If the other members are stopped during the restore, the replica can still report `log_diverged`. `storage discard-log --controller` ends that, and loses nothing.
