# A restored controller waits for a running group that the backup lacks

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** After such a restore, `topic create` timed out. Release 0.2.0 does not do this.
- **Cause:** `MetadataRecovery` waited for the plan of a reporting group, although that plan could not replace the restored one.
- **Fix:** An unknown group is awaited only if its version exceeds that of the plan. Otherwise it is [excluded](restore-added-group-acknowledges-lost-sends.md).
- **Test:** `RecoveryTest#restoredControllerRefusesAndDoesNotAwaitAGroupThatItsPlanLacks`. Without the fix: "waits for the metadata of groups [1]".
