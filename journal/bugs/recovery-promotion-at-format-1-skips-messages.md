# A promotion at format version 1 let a member skip messages

- **Found by:** An independent model that tested recovery.
- **Symptom:** A running member skipped 100 of 300 new messages.
- **Cause:** The lost node stayed a learner and never reported a version, so the group kept version 1, which does not reset clients.
- **Fix:** The command refuses a running node of release 0.1.0. In a restore generation, the leader raises the version to 2, and no further, without silent learners.
- **Test:** `PromotionTest#groupOfVersion1ServesAtVersion3WithoutItsLostNode`.
- **Cost:** Such a group can no longer return to release 0.1.0.
