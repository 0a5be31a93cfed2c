# In a partly upgraded cluster, a restored group refused all clients

- **Found by:** An independent model that tested the restore fixes.
- **Symptom:** A group with two members of the controller was restored with the new release, while the third member ran 0.2.0. The controller had no
  leader until a promotion, so it did not confirm the group's metadata, and 47 of 100 sends failed.
- **Cause:** The restored members start empty and elect the survivor unanimously. A winner of release 0.2.0 does not list their new directories as voters, and can commit nothing.
- **Fix:** The restore refuses before it writes anything, and names the node to restart with the new release. It does so only if it selects a member
  of the controller and the running members are a minority.
- **Test:** `TopologyRecoveryTest#restoreRefusesASoleControllerSurvivorOfAnEarlierRelease`.
- **Rejected:** Serving without the confirmation, which [loses acknowledged sends](restore-stale-group-acknowledges-lost-sends.md).
- **Cost:** Such a restore needs the upgrade of one more node.
