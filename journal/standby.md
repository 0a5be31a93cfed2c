# A standby region

## Problem

The loss of a region meant restoring a backup, and losing every order since. Mirroring messages is not enough for a shop: its open transactions, pending
cancellations, timer handles and consumer positions must work in the other region too.

**Invariants.**

1. A standby replica's committed log is a prefix of its primary's. The primary keeps [only a bounded part of its log](bugs/rejoin-loses-freed-cancellations.md) for it, and no acknowledgement waits for it.
2. Without a failover, at most one region applies entries beyond a handover, and it has every entry up to that handover.
3. A failover begins a restore generation, so no id, term or metadata version repeats.
4. A replica of the region that a failover has left is neither truncated nor replaced until its data has been delivered, and is then only renamed.

## Options

Only the last of each table was built, so there are no comparative numbers.

| The standby is | Why not, or why |
|---|---|
| Non-voting members of the same Raft groups, in the topology; a switchover is six membership changes | The switchover would need no new protocol. But every user of `listGroupNodes` (clients, both connectors, health, spares, backups) would need to know regions, a learner receives uncommitted entries, and the relay and the failover are needed all the same |
| A second cluster that replays commands | Ids are log positions, so handles and transaction ids would differ |
| **A second set of nodes outside the topology, which copies applied entries** | Chosen. Committed entries need no consensus in the standby, so any replica can copy from any other. A switchover replaces the topology's nodes, which clients already handle as a relocation |

| A switchover is decided by | Why not, or why |
|---|---|
| A controller operation with a step for each group | The controller has to move too, so its last step could not be recorded where its first was |
| **The handover of the controller's own log** | Chosen. One committed entry is the decision. Before it nothing has changed, and after it each leader that learns the epoch hands its group over |

A handover is an ordinary entry, and takes effect in *apply*. Raft may commit further entries in the old region, such as the first one of a new leader that has yet to apply it.
They are never applied or streamed, and the stream replaces them later. The next epoch's terms start 256 higher, so a term and an index still identify an entry, and a replica
that replays an old handover ignores it by its term. The alternative, joint consensus across the link, would have changed the election and the commit path.

The list of nodes is not in a log. Every node needs it before it has a replica, and a failover changes it without a controller, so nodes pass it on by version.
What a promise depends on, the epoch and its voters, is in each group's log and epoch file.

## States

| A replica is | Entered by | Left by |
|---|---|---|
| Active | The start of a cluster; a complete log in a primary epoch | Applying a handover; a peer's later epoch |
| Standby | An empty log on a standby node; a handover | A later epoch in which its region is the primary |
| Pending | That epoch | Having the handover durably. After a failover: having heard its whole region, or 500 ms. The newest log campaigns first |
| Fenced | A failover to the other region | `rejoin`, after which the node restarts with empty replicas; a failover back |

## Interactions

| With | Result | Test |
|---|---|---|
| A leader's or a region's crash at each step | The switchover finishes | `SwitchoverScenarioTest`, `StandbyTest` (each I/O call), `StandbyRandomFaultTest` |
| A region's loss during a switchover | A failover to either region ends it. A group that had handed over leads again once fenced, so it can be read | `FailoverScenarioTest`, `StandbyTest` |
| A move | The target asks for the decision only once its standby has the last page, and freezes only while that is under 300 ms behind. So a source that has handed over implies a complete target, in the standby too | `FailoverScenarioTest`, six steps with either group lagging. Without the two rules, the six with a lagging target lose an open transaction |
| A moved shard's history | The target tells the source what it still needs only once its standby has that state, so the source keeps the history, and cannot be removed, until then. A source that is short of disk space [waits only 15 s](bugs/move-full-source-ignores-lagging-standby.md), by invariant 1: such a group deletes consumed history early anyway | `FailoverScenarioTest#historyOfAMovedShardSurvives...`, which lost all 20 messages before; `QueueHistoryTest#releaseWaitsForTheOwnersStandby...` |
| A split, a reset, a dead-letter move | Log commands, so they continue after a switchover. After a failover, as after a restore | The checked workload; none for a reset |
| An open transaction, a pending timer | Checked back and cancelled in the other region | `SwitchoverScenarioTest` |
| The same after a failover | `rejoin` repeats the old region's decisions and cancellations from its log, and lists those that do not hold | `StandbyCommandTest` |
| A topic's deletion after a failover | It stays deleted, and `rejoin` lists its unshipped messages | `RejoinOutcomeTest` |
| An added group | Health names it, a switchover is refused, and no shard moves to it, until it has standby nodes. A failover abandons it, and `rejoin` delivers its whole backlog | `StandbyCommandTest` |
| A removed group | The controller drops its standby nodes from the plan | `SwitchoverScenarioTest` |
| A node replacement, five replicas, an erased standby node | A switchover waits for a replacement. The plan follows the topology. Standby nodes are not replaced automatically | `StandbyReplacementScenarioTest`, but not the wait |
| A restore or a promotion of the primary | A standby with later entries keeps them, copies nothing, and is reported until `storage discard-log`. A restore into a directory with a second region is refused | None |
| A full disk | A standby pauses its stream as a follower does. The primary is unaffected | `StandbyTest`, for a stalled disk |
| The object store | The leader deletes an object only once the standby has the state that lacks it. A fenced leader deletes none | `ArchiveTest`, with a simulated position |
| Mixed versions | `standby add` needs format version 4. A client of 0.3.0 sees a standby as a learner, and reloads the metadata after 1 s | None |
| Native clients | A standby answers `GET_METADATA` with the primary's nodes. Versions never fall, so no client returns to an older epoch | `FailoverScenarioTest` |
| Stock clients | A connector is a native client, so it follows in the same way, and its routes name the new primary | `StandbyRegionTest` |

## Wrong guesses

| Guess | Found by | Correction |
|---|---|---|
| An active replica of the own region is always the best source | 2 of 300 random seeds: it had restarted, and no longer knew that the handover was committed | It stores the handover's position when it becomes active |
| An empty voter is never a standby | `StandbyCommandTest`: after a rejoin, the three founders elected a leader of an empty log | Any empty replica on a standby node is a standby |
| A plan that names this region's nodes is current | The same: it was an earlier translation, with the nodes of a removed standby | The node translates until its own log has the publication |
| A standby without news of the primary should refuse `GET_METADATA` | The simulator: a client's round then waited for the silent region | It answers unless its metadata names its own region, and a round tries 12 configured servers instead of 3 |
| A new primary should refuse `GET_METADATA` until its addresses are published | `FailoverScenarioTest`, once the controller's leader was on a lagging node: the controller must first copy the newest metadata from a group | It answers |
| Leases need nothing | Reading: votes carry the ages of renewals, which a standby has not seen | A replica that becomes active records a renewal of every lease |
| A restored standby replica counts again when a mark arrives that it has stored | An independent model, on real processes: under continuous load no mark is stored on arrival, so the first switchover after a rejoin began a restore generation | It counts once any mark is stored |
| A region's last entry tells how much it has | The same model: a fenced region's log goes on, so a failover back stated the current time | The time is limited to the start of the fence |
| The new primary can always say where the logs fork | The same model: not for a group that it has removed since, whose shipped timers `rejoin` then sent again | The failover records what a majority of each group had copied |

## Measurements

All are from three cores of a busy machine, which ran both regions and the generator over loopback. They show function, and are no figures for T24.

| Run | Result |
|---|---|
| `order-pipeline` at 150 messages/s, two groups, ten switchovers | 15,718 acknowledged, no failed send, no violation, no redelivery; 78 check-backs. The slowest send took 3.0 s, and the latest timer 1.8 s |
| `benchmarks/standby failover --rate=1000`, load average 240 | The command took 2.9 s. A new client process had a send acknowledged 5.7 s after the command's start |
| `flash-sale` at 2,000/s for 12 s after a warm-up of 6 s, one run each | Acknowledgement p50 and p99: 16 and 106 ms without a standby; 4,575 and 7,107 ms with one, under `benchmarks/standby stream` and its samplers; 81 and 2,085 ms with one at a lower CPU priority and no samplers. The lag was at most 104 ms, in only 6 samples. Six cold JVMs on three cores would explain this, but **it is not shown that a standby on its own machines leaves the primary's latency unchanged** |
| `StandbyRandomFaultTest`, 1,000 seeds | No failure |

## Remaining work

1. Measure T24 at a 30 ms round trip with `benchmarks/standby --server`, and five replicas in three regions beside it.
2. Add a second region to the seeded simulator's random runs under the checked workload. Scenarios, [seeds of the operator's commands](region-plan.md) and the Raft simulation cover it now. `MemoryFileSystem` cannot rename a directory, so the end of a rejoin runs on real processes only.
3. `rejoin` asks the operator to decide the open transactions that only the old primary has. It could send their checks under the old ids instead.
4. A standby replica [waits for a peer's rebuild](bugs/standby-rebuilds-replicas-together.md) for a fixed time at most, instead of observing its progress.
5. `add-group` does not extend the standby, and `remove-group` leaves the other region's processes running. `cluster restart` restarts the primary only; upgrade the standby first, node by node.
6. Spares do not replace standby nodes, and the standby's controller replicas are placed without zones.
7. After a failover, the objects of the earlier owner are never deleted.
