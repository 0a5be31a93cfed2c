# A switchover reported success without switching

- **Found by:** `StandbyCommandTest#securedClusterSwitchesOverAndBackWithAnAddedGroup`, once, in a full run on a busy machine.
- **Symptom:** Right after `add-group`, `cluster standby switchover` exited with 0. It must refuse, because the new group has no standby nodes.
- **Cause:** Until it has copied the metadata, the new group's leader reports the same state as one whose metadata still names the other region. The command took that for a running switchover, and only waited
  until all groups served. `standby status` showed `switching` in the same interval. That this happened in the failed run is inferred: the controller refuses such a switchover, so the command cannot have asked it.
- **Fix:** A group without nodes in the standby region is not part of a switchover, so `RegionView.isSwitching` ignores it.
- **Test:** `RegionViewTest`, which failed without the fix.
