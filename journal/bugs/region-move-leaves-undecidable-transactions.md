# After a move and a failover, transactions accepted no decision

- **Found by:** an independent model that tested regions.
- **Symptom:** The source's standby lacked half messages and timers that the target had imported. After the failover they were listed, but every decision and cancellation answered "does not exist", and their keys stayed blocked.
- **Cause:** The source translated an id of its lost log to `NO_POSITION`, and forwarded only positions below its last handover. A restore or promotion of the source did the same.
- **Test:** `RewoundMoveTest`.
