# Slow syncs prevented every election

- **Found by** an independent model that tested storage. With 350 ms for each sync of one follower, killing the leader gave 36 terms in 40 s and no leader.
- **Cause.** A vote took four syncs, and a candidate discarded it after a fixed 800 to 1,200 ms. Each round also lengthened the voter's queue of saves.
- **Fix.** `ElectionBackoff` doubles a candidate's timeouts until a leader is known. `VoteStore` writes only the newest waiting state.
- **Elsewhere.** The short retry after a refused vote had the same flaw, and doubles too. A voter's own election timer expired while its vote
  was being written, so it could depose the node that it elected; that timer now waits. The controller shares this code.
- **Tests.** `SlowSyncElectionTest`, with syncs of 350 to 2,000 ms, and `VoteStoreTest#waitingSavesShareOneWrite`. The simulation had
  missed the bug because it delayed tasks, by at most 300 ms, and not syncs. On real processes, the send succeeded 2.5 s after the kill,
  and 11.7 s after it with syncs of 600 ms on all nodes.
- **Cost.** A repeated split vote is retried later. The first round's timeouts are unchanged.
