# A fenced name server keeps its Remoting clients (partly fixed)

- **Found by:** A model that wrote the [check of a standby region](../regions-check.md).
- **Symptom:** After a failover and the old primary's return, a new producer with the name servers of both regions selected a fenced one. Each route query then failed with code 14, "a failover has fenced this region".
- **Cause:** A fenced node keeps its RocketMQ port open, and the stock client changes its name server only when the connection ends.
- **Fix:** A fenced node closes every connection to that port.
- **Open:** Client 5.5.1 asks one name server in each route query, so each listed node of the old primary can cost 30 s. In a [later check](../history-check-0.4.md), a running producer
  with default settings got no acknowledgement for 89 s, and timers were 68 s late. By the client's code, a region that is down has the same effect.
- **Failed attempt:** Closing the port, on the guess that the client skips a refusing address within one query. `getAndCreateNameserverChannelAsync` returns its first attempt, and the query failed as before.
- **Not built:** A fenced node could relay to the new primary. That would not help while the old primary is down, so clients need `setPollNameServerInterval` anyway.
- **Test:** `StandbyRegionTest#clientLeavesAFencedNameServer`. `fencedNameServerAnswersWithTheNewPrimary` is expected to fail.
