# A waiting move made its target expire its own history

- **Found by:** an independent model that tested limits.
- **Reported as:** `limits-waiting-move-erases-target-history`.
- **Symptom:** A move waited for a transaction while its shard carried 8 MB/s. After 30 s, the target reached 70% of its disk and expired 65% to 87% of another topic's history, although live data took under 25%.
- **Cause:** The target copied each new message into a hidden queue, which cannot expire, and discarded acknowledged copies only from 87%. While any queue was hidden or given up, early expiry also took all dead records for live.
- **Fix:** `BacklogCopyLimit` pauses the copy of a blocked move after 1/32 of the disk, and empties the queues whose copies are acknowledged. If the pauses are too short for that, it restarts the copy. It uses only requests that release 0.4.0 understands. Early expiry uses the [measured size](given-up-history-escapes-quotas.md) of those queues.
- **Tests:** `MoveSpaceTest`, which also freezes the shard under a request that omits the backlog. Importing that response would lose messages.
- **Options that lost:** Copying nothing while there is an obstacle would miss every short gap between obstacles. Restarting a queue whenever most of its copies are acknowledged never catches up unless the copy is twice as fast as the traffic.
- **Cost:** After a long wait, the backlog since the pause is copied before the freeze. An obstacle that returns sooner delays the move again.
