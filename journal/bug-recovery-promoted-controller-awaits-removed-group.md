# A promoted controller waits for a group that was removed

- **Found by:** An independent model that tested recovery.
- **Symptom:** The survivor had been down during `remove-group`, and the removed nodes were erased. After the promotion, 53 of 100 sends failed, and
  `topic create` and `remove-group` timed out.
- **Cause:** No remaining node knows of the removal, so the controller awaits that group's metadata.
- **Fix:** None; the bug is open, and no fix was tried. The controller cannot tell such a group from one that is down, whose messages a timeout would drop.
  It needs a command with which an operator gives up a group, and a move that does not wait for its source.
- **Test:** `GrowthTest#promotedControllerCanRemoveAGroupThatNoLongerExists`, an expected failure.
