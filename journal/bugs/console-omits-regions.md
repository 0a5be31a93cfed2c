# Both regions' consoles looked the same

- **Found by:** an independent model that tested the console.
- **Symptom:** After a switchover, no page said which region served it or which was the primary. With the primary lost, the standby vanished from the overview.
- **Cause:** The page derived the standby from the metrics of the primary's leaders. It also found its own node by id, which both regions use, so it took the clock and the address of another node, and paired different nodes' counters across a switchover.
- **Fix:** The overview carries the result of `cluster standby status`, and the serving node's address and time. Counters are paired by address.
- **Test:** `ConsoleNodeRoleTest#standbyNamesItsRegionAndAdvisesAFailoverOnceThePrimaryIsLost`.
- **Cost:** With a standby, each overview also queries the nodes of both regions, which takes 2 s longer while one is silent. The failover advice reuses that result.
