# A restore took its topology from a removed node

- **Found by:** An independent model that tried to break the restore fixes.
- **Symptom:** A node that had been down during its group's removal was running. A full restore brought that group back, and wrote no controller replica.
- **Cause:** Since [an earlier fix](restore-draining-group-starts-second-controller.md), the command asks every unselected node, and it took this one for a surviving member of the controller.
- **Fix:** It ignores running nodes whose newest topology is older than the backup's.
- **Test:** `PartialRestoreTest#restoreIgnoresANodeThatHasMissedItsRemoval`.
