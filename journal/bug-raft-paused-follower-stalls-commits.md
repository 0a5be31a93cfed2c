# A follower near its disk budget stalled the commits that depended on it

- **Found by:** the simulator, with seeds 81796 and 91867 on 5a480dc3.
- **Symptom:** Timers were 5,195 and 5,087 ms late while a majority was up.
- **Cause:** In both seeds, one node was down or rebuilding, and the only follower was above 92% of its budget. `CatchUpThrottle` then withheld its
  acknowledgements for up to 3 s. Each compaction pass ended the shortage briefly, which allowed another pause.
- **Test:** `ReplicationPauseTest.followerThatCommitsDependOnDelaysEachByLessThanASecond`, seen failing before.
