# `abandon-groups` could not finish after the restore of a 0.2.0 backup

- **Found by:** An independent model that tested the restore fixes.
- **Symptom:** Only group 0 of two was restored, and the controller was promoted. `abandon-groups 1` asked to finish the upgrade, although every running
  node had the new release. The controller confirmed no metadata, so group 0 refused all clients.
- **Cause:** The command needs format version 3 in the controller. A member in the abandoned group never reported a version, which kept the controller at 2.
- **Fix:** After the controller has validated an abandonment, it negotiates the version once without the abandoned nodes that are down. The command's retry then succeeds.
- **Test:** `GrowthTest#abandonmentRaisesTheFormatVersionWithoutTheAbandonedNodes` and `VersionNegotiationTest#versionRisesWithoutAnAbandonedMemberOnlyWhileItIsDown`.
- **Rejected:** Ignoring every silent learner of a restored group. That would end the option of a rollback without an operator's decision, and lock out a node that returns with 0.2.0.
- **Cost:** The controller cannot return to 0.2.0 after the command, even if the command is interrupted.
