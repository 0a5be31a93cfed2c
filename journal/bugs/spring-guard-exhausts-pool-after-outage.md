# After a start during a database outage, `send` blocked the whole connection pool

- **Found by:** An independent model that tested Spring applications under faults.
- **Symptom:** The application started before PostgreSQL. Ten concurrent transactions then stayed idle with their locks, for 60 s in one run and over 110 s in another.
- **Cause:** The first read of the [database guard](client-spring-routing-data-source-loses-messages.md) had failed. Each transaction started another, and waited for it while it held one of the pool's ten connections.
- **Fix:** Transactions share one read, and fail while it is pending for over 5 s, which frees their connections.
- **Failed attempt:** At first each transaction had its own 5 s. The next model showed that this fixed nothing: 240 handlers preceded the read in the pool's queue.
- **Test:** `DatabaseGuardTest`, which exceeded its timeout before.
- **Elsewhere:** A failover to another URL or schema takes the same path.
- **Cost:** The transactions that hold or await a connection in that moment fail, and must be repeated.
