# A leader's pause of one second restarted a crashed consumer's lease

- **Found by:** an independent model that tested disk and clock faults. The crashed member's timers were 7.2 s late after a pause without an election.
- **Reported as:** `disk-short-leader-pause-restarts-dead-lease`.
- **Cause:** after a gap of over 1 s between polls, `LeaseTable` gave every member a whole new lease.
- **Fix:** the pause is treated like an election. A suspended member keeps its deadline. Another one gains at most the length of the pause,
  and only until half a lease remains.
- **Rejected:** adding the whole pause to each connected member's lease. The timers of one that fails during the pause would be 5.2 s late.
- **Test:** `LeaseTest.leaderPauseDoesNotProlongTheLeaseOfADisconnectedMember` and the test after it.
- **Cost:** after a long pause, a live member has half a lease to renew, instead of a whole one.
