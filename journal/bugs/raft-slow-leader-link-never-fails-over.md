# A leader with a degraded link was never replaced

- **Found by** an independent model that tested the [fix for large messages](storage-large-message-deposes-leaders.md). With the leader's
  outgoing link at 1 Mbit/s, it still led after 30 s, and over 4,000 sends failed.
- **Cause.** That fix let the bytes of an incomplete frame replace heartbeats at any rate.
- **Fix.** They count from 1 MiB/s. For a minute after a leader was too slow, `SlowLinkDetector` accepts any rate from another one.
- **Rejected.** A bound on the duration must outlast the largest entry, and would delay each such failover by that much.
- **Elsewhere.** A leader still counts a follower's incomplete frame at any rate. A degraded incoming link was not tested.
- **Test.** `ElectionTest#leaderWithSlowLinkIsReplacedButItsSlowSuccessorIsNot`. On real processes, no send failed and no timer was over 5 s late.
- **Cost.** If all links are below 1 MiB/s, a large message causes an election before it is stored.
