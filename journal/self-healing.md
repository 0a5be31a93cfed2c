# Spares and automatic replacement

## Problem

A group stayed on two copies until an operator ran `replace-node`, and 72 machines lose one routinely.

**Invariant.** Only Raft's own single-node changes alter who votes, and only a leader with a majority makes them. A replaced node keeps its data until exactly the listed members of its group are voters, and [have its entries](release-comparison.md).

## Mechanism

| Part | Decision | Rejected |
|---|---|---|
| Identity | A spare keeps its node id, and a replacement exchanges two nodes' group ids in the topology | Giving the spare the lost id, as `replace-node` does. Nothing else would have changed, but a directory, a log and a certificate would name another node than their process |
| The old node | Stays in the topology without a group, so a group always lists three or five nodes. Backups and the tools' majorities need no special case, and the old node still votes if it returns | Removing it: a second failure during the copy would stop a group whose old node is back. A fourth listed member: every reader of the topology would see it |
| State | None beyond the topology and the nodes' profiles. Each leader makes its membership follow the topology, and the controller derives everything else from its probes | An operation record with steps and a rollback. A rollback is just another exchange, in which the returned node is the preferred successor |
| Liveness | The controller's leader probes every node each second. A group's leader answers with its followers' silence | Heartbeats from the nodes: an erased spare does not know where to send them |
| Order of changes | A voter that is silent or not caught up leaves just before its successor is promoted. A responsive one leaves afterward | Always promoting first: three of four voters are then needed, and the successor's failure stops the group for good. With that order, `secondSpareFollowsOneThatDies` makes no progress |
| Change of group | Stored in the data directory, after which the node closes and starts again in its process | Changing it in place: the group id is fixed in the adapters, the filters and the witnesses. Exiting: a local node has no supervisor |
| Settings | Topic attributes of the empty name, so they reach every group's log and every backup with no new section | Only in the controller: a node that restarts without it would lose them |

## Reusing a node in another group

Neither a Raft message nor a client request names a group, because until now an address never changed its group. Both were found by reading, and each has a scenario that fails without its fence.

| Sender | Without a fence | Fence |
|---|---|---|
| A paused leader whose follower has since joined another group | Raises that group's term, and could overwrite its log | `HELLO` names the sender's group |
| A client with old metadata | Its send is acknowledged by the wrong group, in a queue with the same id | `IDENTIFY_GROUP` opens each connection. Release 0.4.0 does so only if the metadata has a spare, which outdated metadata need not have |
| A client of 0.3.0, or a Remoting client before 4.9.5, which names no broker | The same. A pull would also commit its offset in the wrong queue | None is possible for all of them, so by default an address serves one group: `spare-reuse` |

Later Remoting clients and gRPC clients name the broker or no queue at all, and any node forwards for them. For the others, these options were compared by reading the clients' source:

| Option | Assessment |
|---|---|
| Infer the expected group from a 0.3.0 connection's `EXCHANGE_COMMIT`, or from its third status probe | Sound for that client, and delays each connection by 150 ms. A Remoting pull before 4.9.5 has only a topic and a queue number, and its route came over another connection, so nothing can be inferred. Not built |
| Reuse a node after a quarantine | A client can be paused for longer. Not built |
| Reuse nodes until the cluster has seen such a client | A node can answer one and crash before it has reported that, and an upgraded cluster has always seen one. Not built |
| **The controller records the groups that each address has left, and offers it to no other** | Chosen. `replacedNodeServesOnlyItsFormerGroupByDefault` failed before. The cost: a returned node no longer refills the common pool, until the operator sets `spare-reuse=any-group`. The health issue names that setting |

The rule covers the controller's choices. An operator who gives an old address to `add-group` or `replace-node` reuses it, as with 0.3.0.

A released node also renews its directory id, since a lagging replica may still list the old one as a voter.

## Interactions

| Meets | Result |
|---|---|
| Controller failover | The new leader counts silence from zero, so a replacement can start one delay later. A running one needs no controller |
| The old node returns | It votes until its successor has caught up, hands over any leadership, and is then erased |
| The spare dies | It is replaced after the delay, by the old node if that has returned |
| A stalled disk | The node reports how long its oldest log write has waited, and counts as missing for that time. Its own report suffices. It is neither a spare nor erased until the disk recovers. A full disk is no stall |
| A rollback to 0.3.0 | That release cannot read `group-id: none` or a `disk-budget` in percent. `add-spare` and `add-group` write the first such value to a directory only if the running controller has format version 4 |
| A partition | Nothing happens unless both leaders miss the node. Otherwise as above |
| A zone or over a fifth is missing | An alert. The delay restarts when that ends, because nodes return one by one |
| No majority | No leader reports, so nothing happens |
| `replace-node` in the same group | The delay restarts after it |
| Splits, moves, resets, transactions, timers, deletions | As for the restart of one node |
| A full disk | A spare needs 90% of the group's smallest budgets |
| Restore or promotion | No probe is sent until the new addresses are published. A restored node takes its group from the topology, and spares stay empty |
| Mixed versions | Spares and settings are refused below format version 4 |
| Stock clients | A spare's RocketMQ port is closed, and routes follow the topology |

## Wrong guesses

- "Over a fifth" would have blocked every replacement in a cluster of four nodes. One missing node is now never an outage.
- The first process test never became healthy: its only spare was in another zone, which then had a majority. The controller now moves a member back once that zone has a spare.
- A spare was expected to learn of its group from the leader's `HELLO`. In 2 of 120 seeds with spares, a simulated connection from before the exchange was still open, so the controller now sends the plan too.
- A replicated `max-connections` below the clients' count shut out the command that would reset it. Between it and the node's own limit, a connection now serves everything but producers and consumers.
- Healing the controller first took a member away from a node that an operator was replacing.

## Five replicas

Majorities, witnesses, restarts, backups and promotions already followed the membership. Three places did not: an adapter's clock accepted one peer's confirmation, a request between groups gave up after four attempts, and the chaos runs waited for two followers.
An eighth of the simulator's seeds have five replicas, and a quarter of those without an upgrade have spares and a delay below 2.5 s.

| Cost | Three | Five |
|---|---|---|
| Copies that the leader sends, and machines for each group (computed) | 2, 3 | 4, 5 |
| Disks that an acknowledgement waits for (computed) | The fastest 2 | The fastest 3 |
| Node CPU for each message, all nodes together | 1,062 us | 1,153 us |
| Commits for each message | 0.12 | 0.048 |
| Acknowledgement p50, p99 | 14 ms, 56 ms | 61 ms, 232 ms |

The measured rows are one 10 s run each of `REPLICA_COUNT=N benchmarks/run flash-sale --rate=2000`, with all nodes and the generator on three cores of an overloaded machine.
Five nodes saturated those cores and formed larger batches, which hides CPU cost and inflates latency. The comparison is repeated [on 32 cores](#runs-on-32-cores).

## Runs

These ran on the same three cores, so they show correctness only.

| Run | Result |
|---|---|
| `benchmarks/replacement machine --rate=4000` | Healthy 8.7 s after the replacement began; no failed send and no violation |
| `benchmarks/replacement zone --rate=1000` | The alert, and no replacement; no failed send, no violation, and an acknowledgement p99.9 of 402 ms |
| 120 seeds with spares in nearly all, and longer faults | 166 replacements and 134 releases without a violation. Two seeds stalled; see above |
| After that fix, 30 such seeds, and 12 with growth | 38 and 19 replacements; all passed |

## Runs on 32 cores

Each row is a single run at ff4ca898, on an otherwise idle 32-core AMD EPYC virtual machine whose host has other tenants. All nodes share one disk.
No run had a failed send or a violation.

| Command | Messages/s | Acknowledgement p50, p99, p99.9, ms | Worst window's p99, ms | Node CPU, us/message | Steal time | Within limits |
|---|---|---|---|---|---|---|
| `FILL_SECONDS=35 RECOVERY_SECONDS=25 benchmarks/replacement machine --rate=29200` | 29,159 | 2.9, 51, 423 | 381 | 148 | 0.1% | No |
| `FILL_SECONDS=20 RECOVERY_SECONDS=20 benchmarks/replacement zone --rate=100000` | 100,035 | 17, 260, 535 | 507 | 76 | 21.8% | No |
| `benchmarks/run flash-sale --rate=29200 --warm-up=24s --duration=15s --drain-timeout=2s` | 29,178 | 8.0, 19.2, 32 | 20.5 | 94 | 10.5% | No |
| The same with `REPLICA_COUNT=5` | 29,185 | 4.5, 11.5, 17 | 11.6 | 143 | 2.8% | Yes |

- **Machine:** The cluster was healthy 9.6 s after the replacement began, with 1,721 MiB on the spare: 179 MiB/s, including the live traffic of that period.
  The window of the leader's kill had a p99 of 381 ms. The next one, which has most of the copy, had 39 ms, just within twice the limit of 20 ms. The other four were within limits.
  The disk's own rate was not measured, so the rebuild's share of it is unknown.
- **Zone:** The alert was logged, and no node was replaced. The worst window's p99.9 was 561 ms, so sends resumed well within 2 s; the script does not report the longest send.
  All four windows exceeded the p99 limit, including those before the loss, but the steal time makes that inconclusive. The seven nodes were not pinned.
- **Five replicas:** They took 1.5 times the node CPU time, and wrote 370 MiB/s instead of 218. The two runs' steal times differ too much to compare their latencies.

## Remaining work

- The random runs do not combine spares with restores; `SelfHealingTest` does so once. Nothing tests spares beside a standby region.
