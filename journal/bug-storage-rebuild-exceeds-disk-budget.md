# A rebuild exceeded the disk budget

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** A node that caught up used 267 MiB of a budget of 256 MiB.
- **Cause:** A replica kept its old state beside the snapshot whenever the device had room, whatever the budget.
- **Fix:** It also discards the old state if the budget cannot hold both, after the sender has read the whole snapshot.
- **Test:** `BlockedRebuildTest#rebuildStaysWithinTheBudgetOnALargerDisk`, in simulation. The first observation has no reproducer, so its cause may have been the limit below.
- **Failed attempt:** Doing so for small snapshots too delayed them, and a follower with a long log then exceeded its budget in `CompactionScenarioTest`.
- **Open, without an attempt:** A follower that commits depend on pauses for at most 3 s, so it exceeds its budget if its compaction stalls for longer.
  `BlockedRebuildTest#followerThatCommitsDependOnStaysWithinTheBudgetWhileItCannotCompact` shows that, and is expected to fail. A fix must refuse the group's sends although the disk has space.
- **Cost:** Such a snapshot is transferred twice.
