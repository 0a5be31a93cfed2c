# A follower near its disk budget stalled the commits that depended on it

- **Found by:** the simulator, with seeds 81796 and 91867 on 5a480dc3.
- **Symptom:** Timers were 5,195 and 5,087 ms late while a majority was up.
- **Cause:** In both seeds, one node was down or rebuilding, and the only follower was above 92% of its budget. `CatchUpThrottle` then withheld its
  acknowledgements for up to 3 s. Each compaction pass ended the shortage briefly, which allowed another pause.
- **Fix:** A pause ends once the group has committed nothing for 500 ms. Both seeds pass on 5a480dc3 with this change alone, although it also changes their runs.
- **Test:** `ReplicationPauseTest.followerThatCommitsDependOnDelaysEachByLessThanASecond`, seen failing before.
  `pausedFollowerReportsNoPositionFromBeforeATruncation` covers the earlier fix for seed 28233, and fails without it.
- **Elsewhere:** `SnapshotReceiver` also limits the reported position, but only while its node is rebuilding.
- **Failed attempt:** Continuing the pause, but acknowledging the stored entries every 500 ms. Only one replication window then passed in that time, so commits fell ever further behind.
- **Cost:** A follower that commits depend on, or whose group is idle for 500 ms, can exceed its budget up to 2.5 s sooner.
