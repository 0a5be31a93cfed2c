# A restored controller waits for a running group that the backup lacks

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** After such a restore, `topic create` timed out. Release 0.2.0 does not do this.
- **Cause, by reading:** `MetadataRecovery` waits for a reporting group that the restored plan omits, and never asks it. Fix it together
  with [the lost sends](bug-restore-added-group-acknowledges-lost-sends.md).
