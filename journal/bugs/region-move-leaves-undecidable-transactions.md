# After a move and a failover, transactions accepted no decision

- **Found by:** an independent model that tested regions.
- **Symptom:** The source's standby lacked half messages and timers that the target had imported. After the failover they were listed, but every decision and cancellation answered "does not exist", and their keys stayed blocked.
- **Cause:** The source translated an id of its lost log to `NO_POSITION`, and forwarded only positions below its last handover. A restore or promotion of the source did the same.
- **Fix:** A group that has ever handed a shard over passes a request with such an id to all groups, with the original ids.
- **Cost:** There, an id that exists nowhere is answered `REPLICA_UNAVAILABLE` while any group lacks a leader.
- **Test:** `RewoundMoveTest`.
