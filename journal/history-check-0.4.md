# A history check of 0.4.0

A model that wrote none of the product ran `tools/history-check`: native, Remoting 5.5.1 and gRPC 5.2.2 clients with default settings, on real processes.
Each run had **three to five saturated cores** for up to 25 JVMs, so no time here is a measurement, and a timer that was a little late proves nothing.

## Promises

| Source | Promise | Checked |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | P1 to P4, for each kind of client | For every message |
| Guarantees | Refused sends and cancelled timers never arrive. Native retries store no second copy. Decisions are final, and open transactions are checked. One wrong clock makes no timer early | For every message |
| [Growth](../docs/operators/growth.md) | Order, offsets, ids, timer handles, transactions and backlogs survive splits and moves. Commands can be repeated | Yes; ids only for native sends |
| [Spares](../docs/operators/spares.md) | A lost node is replaced, and returns as a spare | By `cluster health` at the end |
| [Standby](../docs/operators/standby.md) | A switchover loses nothing. A rejoin delivers what a failover did not ship. Clients follow | Yes |
| [Object storage](../docs/operators/object-storage.md) | Backlogs exceed the disk, and sends and timers continue without the store | Yes |
| [Upgrade](../docs/operators/installation.md#sealed-queues) | Sealed queues are converted with their backlog, timers and transactions while sends continue | Yes |
| [Stable addresses](../docs/operators/deployment.md#stable-addresses-for-rocketmq-clients) | Stock clients get timers in time when a node fails | Yes |

## Runs

The runs used several commits of the last hour before the release's final check. "Known" violations are those of [docs/known-issues.md](../docs/known-issues.md), mostly late timers and second copies of Remoting clients.

| Scenario | Sends | Reached | Beyond the known issues |
|---|---|---|---|
| `partitions`, behind HAProxy | 39,273 | Nine faults, two of them one-way | Finding 4 |
| `random` | 220,781 | Nine steps with overload and clients' faults | Nothing |
| `heavy`, twice | 51,999; 73,320 | The sender thread; a handover for reported stolen time in each; 48 s idle, then a crash | Nothing |
| `growth`, before and after `split-delay` | 43,429; 67,860 | Two splits, two added groups, and one or two removals, with faults | Finding 5. Ten stock timers were up to 6.6 s late. The delay cut Remoting's lateness after a split from 25 s to 4 s |
| `spares`, twice | 34,660; 42,316 | Nine replacements, one beside an added group | Findings 4 and 6 |
| `switchover` | 24,721 | Five, with partitions and a kill | Finding 7 |
| `failover`, twice | 43,262; 19,296 | From a killed and from a cut-off primary, with rejoins; the second after a replacement | Finding 2 |
| `drain-failover`, before and after the fix | 58,715; 43,062 | Two failovers each, one during a removal | Finding 1; then nothing |
| `archive`, twice | 50,611; 57,138 | 545 MiB archived on disks of 256 MiB, moves, a paused and a cut-off store | Nothing |
| `combined` | 83,360 | A store, two switchovers, a failover during a removal | Nothing |
| `upgrade`, with new and with old native clients | 32,725; 48,321 | Two generations of seals and a moved one, converted under all three kinds of client | Findings 3 and 8 |
| `native`, twice | 229,156; 303,167 | Five replacements, and in each run two added and two removed groups, and a crash of all nodes during a removal | Nothing |
| `bench chaos`, 2 minutes | 336,757 acknowledged | 16 faults | Nothing |

No run lost an acknowledged message, delivered an uncommitted one or fired a timer early. The checker detected all 14 mutations of a `spares` history.
A `clocks` and a `native` run were aborted before their end, because the harness gave new clients only the addresses of a removed group. Until then, no timer of the first was early.
`ReplacementHistoryTest` and `SwitchoverHistoryTest` keep two of the combinations in the test suite.

## Findings

| | Finding | State |
|---|---|---|
| 1 | `rejoin` repeated the moved backlog and the cancelled timers of a group that had been removed before the failover | [Fixed](bugs/standby-rejoin-resends-removed-groups-records.md) |
| 2 | After a failover, a default Remoting producer got no acknowledgement for 89 s, and timers were 68 s late | [Open](bugs/standby-fenced-name-server-keeps-clients.md), with a failed attempt. A client setting avoids it |
| 3 | Ordered consumers of 0.4.0 received nothing for 90 s after a split by 0.3.0, until their leader was upgraded. The handover between sealed queues has moved from the client to the leader | The changelog has the order of the upgrade. No test |
| 4 | Behind stable addresses, a gRPC simple consumer's response was lost with its connection, and timers waited 15 s for their invisibility | A known issue. A withdrawal would break the invisibility of a response that did arrive. No test |
| 5 | A gRPC push consumer, too, gets only one side's messages while groups cannot reach each other | The known issue now says so |
| 6 | Behind stable addresses, a lite-pull consumer's timers were once 43 s late. The proxy closed a connection while the client replaced it, and six pulls ran into their timeout of 30 s | A race in the stock client, by its log |
| 7 | A partition between the regions during a decided switchover stops both until it heals; native timers were 5.7 s late | As documented: the operator must fail over |
| 8 | After the conversion of seals, routes keep the old queue ids, so one of two Remoting members got all open queues. With 36 queues for its 20 threads, a lite-pull consumer's timers were 14 s late once the load had ended | Open; no test. The threads are the inferred cause |
| 9 | A client that knows only running nodes of a removed group is told that "the replica is catching up". A repeated `remove-group` exits with 1 once the group is removed | Misleading, but no promise is broken |

## Wrong guesses of the checker

- Offsets identify a key's order only without a failover and a conversion. The first deliveries to one group replace them there, and a Remoting producer's second copies then looked like gaps.
- It took each `remove-group` that exits with 1 for a failure, also the repetition of a finished one.
- The first list of known issues had no bound on lateness, and hid most of finding 2. It now has bounds, and a rule for producers that do not resume.

## Not tried

Network delay, since the kernel lacks `netem`; so pacing ran only under a lack of CPU time and packet loss. TLS, five replicas, Remoting 4.x, broadcast consumers, readers without a group,
backups, power loss, and rates above a few ten thousand messages a second.
