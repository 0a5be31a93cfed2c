# A promoted controller waited for a group that was removed

- **Found by:** An independent model that tested recovery.
- **Symptom:** The survivor had been down during `remove-group`, and the removed nodes were erased. After the promotion, 53 of 100 sends failed, and
  `topic create` and `remove-group` timed out.
- **Cause:** No remaining node knew of the removal, so the controller awaited that group's metadata, and no command could end the wait.
- **Fix:** `cluster abandon-groups` begins the restore generation and takes all steps of the removal in one command. The error of a refused change names it.
  A broker group ends a pending copy of subscriptions from an abandoned group.
- **Test:** `RecoveryTest#promotedControllerCanRemoveAGroupThatNoLongerExists` and `TopologyRecoveryTest#promotedClusterContinuesWithoutAGroupWhoseRemovalTheSurvivorHasMissed`.
- **Rejected:** A timeout, or `remove-group` itself. The controller cannot tell a removed group from one that is down, and those would drop the messages of the latter.
