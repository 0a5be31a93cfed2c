# The controller member of a restored group never rejoined

- **Found by:** A model that examined why the test of [a second restore](restore-second-group-restore-ignores-addresses.md) failed by chance.
- **Symptom:** After the restore of one broker group, its controller replica reported `log_diverged`, and the cluster stayed unhealthy.
- **Cause:** A restored log ends with a membership entry in the next term. If the running controller had held an election since the backup, it had other entries in that term.
- **Fix:** The vote file names that entry, and the replica drops it when a leader's request does not continue from it. If a member of the controller runs on another node,
  the restored node gets an empty controller replica instead.
- **Test:** `PartialRestoreTest#restoredMemberRejoinsAControllerThatHasElectedAnotherLeader` and `...ThatWasStoppedDuringTheRestore`.
- **Rejected:** A much higher term for that entry. A promotion would then prefer the restored log to a newer surviving one.
