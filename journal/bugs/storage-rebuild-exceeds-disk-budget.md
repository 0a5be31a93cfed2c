# A rebuild exceeded the disk budget

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** A node that caught up used 267 MiB of a budget of 256 MiB.
- **Cause:** A replica kept its old state beside the snapshot whenever the device had room, whatever the budget.
- **Fix:** It also discards the old state if the budget cannot hold both, after the sender has read the whole snapshot.
- **Test:** `BlockedRebuildTest#rebuildStaysWithinTheBudgetOnALargerDisk`, in simulation. The first observation has no reproducer, so its cause may have been the second case.
- **Failed attempt:** Doing so for small snapshots too delayed them, and a follower with a long log then exceeded its budget in `CompactionScenarioTest`.
- **Second case:** A follower that commits depend on ends its pause after 0.5 s, so it exceeded its budget if its compaction stalled. From 95% on, and while it is freeing space, it now
  reports a full disk. The leader refuses sends if no other follower can commit them; other commands continue.
  `BlockedRebuildTest#followerThatCommitsDependOnStaysWithinTheBudgetWhileItCannotCompact` was an expected failure before.
- **Cost:** Such a snapshot is transferred twice. In the second case, sends get `DISK_FULL` although the disk may have space.
