# A follower that caught up in an idle group could exceed its disk budget

- **Found by:** A model that read `CatchUpThrottle`.
- **Symptom:** The pause of a follower that is short of space ended after 0.5 s. The Raft simulation shows that; a budget that is exceeded was not reproduced.
- **Cause:** The follower took a commit position that does not advance for a commit that waits for it.
- **Fix:** From format version 4, each append request says whether the leader's whole log is committed. The pause continues while it is.
- **Test:** `ReplicationPauseTest#pauseContinuesInAnIdleGroup`.
