# The final check of 0.4.0

A model that wrote none of the product ran all 13 scenarios of `tools/history-check` on real processes, with native, Remoting 5.5.1 and gRPC 5.2.2 clients.
Its 16 runs had 164 faults and operations, 2,228,421 sends (2,218,066 acknowledged) and 7,920,090 deliveries.

**No acknowledged message was lost, no key was reordered, no uncommitted message arrived and no timer was early. Native consumers got every checked timer within 4.9 s.
Stock consumers did not: 47 late deliveries were new, and the rest matched known issues.** No node logged an error, and `cluster health` and `storage verify` passed after each run.

- **Commits:** A is 7db3fcbc. B is 6edbe34a, which changed Remoting's locks, routes and offsets, the client's leader search, and paused groups.
  Later commits were not run. Up to 53c2fb89, they change `standby rejoin`, the detection of a running switchover, port reservations and three messages.
- **Seeds:** 4089, and 4090 for `control` and for `partitions` on B. Both were new.
- **Load:** The machine was **not idle**. Five runs shared its 32 cores with other tests, which took about 8 cores at first, and later with simulations at low priority.
  Until the last two runs, the load average was mostly 70 to 150. No time here is a measurement.

## Runs

| Scenario | Commit | Cores | Sends | Reached | Latest timer, s: native / Remoting / gRPC | Known | New |
|---|---|---|---|---|---|---|---|
| `combined` | A | 7 | 56,426 | 3 handovers; 79 MiB archived, 581 MiB read back | 0.8 / 50.3 / 2.3 | 1,828 | 0 |
| `growth` | A | 6 | 55,039 | 15 handovers | 4.0 / 7.8 / 10.4 | 151 | 46 |
| `upgrade` | A | 6 | 56,572 | 60 seal merges | 1.8 / 75.3 / 15.4 | 6,959 | 0 |
| `failover` | A | 6 | 47,336 | Two failovers and rejoins | 0.7 / 50.8 / 1.7 | 3,077 | 0 |
| `heavy` | A | 7 | 82,655 | The sender thread | 1.1 / 5.3 / 4.3 | 1 | 0 |
| `archive` | A | 7 | 85,425 | 6 handovers; 662 MiB archived, 1,775 MiB read back | 2.1 / 19.0 / 10.1 | 1,390 | 0 |
| `drain-failover` | A | 7 | 48,774 | 3 handovers, two failovers | 0.4 / - / 0.9 | 0 | 0 |
| `spares` | A | 6 | 52,153 | 4 replacements, 3 handovers | 1.3 / 2.6 / 4.3 | 1 | 0 |
| `partitions` | A | 6 | 48,892 | HAProxy | 1.5 / 2.9 / 15.3 | 9 | 0 |
| `switchover` | A | 6 | 41,722 | Five switchovers | 4.9 / 7.1 / 6.5 | 478 | 0 |
| `native` | B | 7 | 738,473 | 2 replacements, 21 handovers | 4.7 / - / - | 0 | 0 |
| `clocks` | B | 6 | 38,848 | 6 handovers | 1.3 / 9.2 / 2.4 | 510 | 0 |
| `random` | B | 6 | 765,300 | Overload and faults of clients | 4.9 / 13.1 / 15.8 | 1,214 | 0 |
| `growth` | B | 13 | 53,423 | 15 handovers | 1.6 / 6.3 / 5.5 | 34 | 1 |
| `control` | B | 6 | 12,681 | No fault | 0.3 / 0.5 / 0.8 | 0 | 0 |
| `partitions` | B | 7 | 44,702 | HAProxy | 1.4 / 2.6 / 4.2 | 6 | 0 |

Handovers and merges are counted once for each replica, and violations once for each consumer group.

`bench chaos --seed 4089 --duration 2m` passed on B: 18 faults, 455,737 acknowledged messages, all four promises held, and the latest timer took 4.2 s.
The checker detected all 14 mutations of the `spares` history.

## New violations

All 47 are [late timers of stock consumers around a rebalance](bugs/stock-timers-late-around-moves.md), by up to 10.4 s. `growth` was repeated with the same seed on 13 cores, to separate a lack of CPU time from a defect.
One timer remained, 5.7 s late, so saturation does not explain all of them.

## Known violations

The names are those of `known_issues.py`.

| Kind | Count | Worst | Note |
|---|---|---|---|
| Release 0.3.0 with sealed queues | 5,046 | 75.3 s late | Remoting only. That timer fell due before the upgrade began |
| A fenced name server keeps its clients | 4,878 | 50.8 s late; 78 s without an acknowledgement | Remoting, after a failover |
| Remoting waits for a route query | 2,863 | 19.0 s late | 34 are misclassified: after the upgrade's load had ended, a lite-pull consumer's timers were up to 18.9 s late, as in [finding 8](history-check-0.4.md#findings) |
| Locks or invisibility of a failed stock consumer | 1,474 | 31.8 s late | 1,087 followed a clean restart, but the worst coincide with a killed leader, so a route query is the likelier cause |
| A Remoting consumer in a sealed queue | 587 | 15.0 s late | After the same kill |
| gRPC reconnection after all nodes were down | 530 | 10.1 s late | |
| A stock client on one side of a partition | 127 | 6.8 s late | Also Remoting, which the known issues had omitted |
| A partition interrupts a switchover | 50 | 5.6 s late | |
| A retried Remoting send is stored twice | 47 | | In `clocks`, also without a fault, when sends took 3 s |
| A lite-pull client misses a closed connection | 40 | 6.7 s late | The worst coincide with the partition between groups |
| A gRPC simple consumer waits for a silent node | 16 | 15.3 s late | |

The classifier goes by client, fault and time, not by cause. It has no bound on lateness before an upgrade ends, for any client, or for Remoting in the 210 s after a failover.

## Promises and what tests them

From the brief, the README and the [guarantees](../docs/guarantees.md), compared with the harness's source at B.

| Subject | Checked for every message | Not checked by this harness |
|---|---|---|
| P1 | Acknowledged messages reach every group unaltered, through kills, pauses, partitions, wiped disks, moves and failovers. Refused ones never arrive. Native retries store one copy. Backlogs of stopped groups are kept | That an acknowledgement follows `fdatasync`: SIGKILL keeps the page cache. Power loss; damaged, full or rolled-back disks (`bench chaos` restored one follower's). Expiry, `drop` topics and deletion. That a failure is *refused* rather than unknown |
| No acknowledgement without a majority | Only in steps without commands or spares | |
| P2 | Send order within and across producers, positions of transactions, due-time order, no skip in a redelivery; across splits and moves | `transaction-order=commit`, the limit of 65,536 held messages, dead letters, resets. That a failing message blocks only its key is recorded but has no rule |
| P3 | Delivery if and only if the ledger has a commit; abandoned transactions are checked; an opposite native decision fails | That a repeated decision succeeds, and that the error is a conflict. The schedule of checks, transaction timeouts, the limits on size and remembered decisions |
| P4 | Never early, also with one clock 60 s off; at most 5 s late; cancelled timers never arrive | Delays above 25 s, so neither 30 minutes nor 366 days. Lateness of sends with an unknown outcome. `TIMER_NOT_FOUND`. With moves, any group's outage excuses lateness |
| Failover | Loss, early delivery and P3 | Order, lateness and cancellation of the 10,870 messages around failovers. Second copies in runs with a failover or an upgrade |
| Scale and speed | | 30,000 queues, floods of checks, 60 million timers or 3 million in a second, 24 groups, and every figure of speed |
| The README's other claims | | Limits on sizes, TLS and credentials, the console, the demo, and the client on Java 17 |

[Testing](../docs/contributors/testing.md) names the other layers of tests, which this check did not run. Also not run: network delay, five replicas, Remoting 4.x, broadcast consumers,
readers without a group, backups and restores, and paused consumer groups.
