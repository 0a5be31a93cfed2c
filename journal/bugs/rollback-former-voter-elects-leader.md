# A rolled-back node and a former voter elected a leader

- **Found by:** reading, and then reproduced in the simulated group.
- **Symptom:** A node's volume was rolled back to before a replacement, and it started together with the replaced node while the leader was down. In 33 of 100 seeds the two elected a leader that lacked commits, although the successor was running.
- **Cause:** A starting node asked only the members of its own log for what it had stored, and ignored the successor's campaign meanwhile. After that second, its own election raced with the successor's list.
- **Fix:** It asks an unknown candidate during the startup check too.
- **Test:** `ForgottenStateTest#nodeRolledBackToBeforeAReplacementElectsNoLeaderWithTheFormerVoter`.
- **Limit:** If the successor is down too, only a [witness outside the group](../rollback-witnesses.md) can tell: the two disks are then those of a group in which only the leader has failed. `ForgottenStateTest` shows that a witness suffices, and has an [expected failure](rollback-without-witness-loses-entries.md) without one. The race remains if the node starts within 0.2 s of the leader's silent failure, since the successor may then campaign too late; a first version of the test did so, and 9 of 100 seeds still failed.
  By reading, it also remains if the leader's node has returned on an empty disk, because its answer ends the check early.
