# Adopting a group that the cluster has given up

## Problem

A restore or a promotion can continue without a group that was added later. That group keeps its files, but no command read them, so its acknowledged sends were lost
([the bug](bugs/recovery-promotion-drops-added-group.md)).

**Invariant.** After a successful adoption, the cluster has every message and timer of the group that some subscription had not acknowledged, in each key's order.
A half message is among them if and only if the operator has committed it. The group's messages are never changed.

## Options

None but the first was built, so there are no numbers.

| Option | Result |
|---|---|
| Read the group, and send its live state as a producer | Chosen. It assumes nothing about ids, which the restored controller may have given to other groups, topics and queues |
| Return untouched shards whole | The restored cluster owns those hashes again, with the backup's messages and timers, so no shard is untouched. Only a small topic that was created later could return, under ids that may be in use |
| Gather and merge its queues like sealed ones | That would keep ids and history, but also keep the seal mechanism alive, and needs the same ids |
| Prepare the open transactions again | A checker looks up the new id, finds nothing, and rolls back a committed transaction |
| A controller operation | The controller does not know the group, and the source is immutable, so repeating the command is already safe |

## Interactions

| With | Result |
|---|---|
| A failover of the group, a full disk, a quota, the caller's death | The command fails and is repeated. Consumers get duplicates |
| A failover, split or move in the cluster | The producer handles it |
| A timer that fires in the group meanwhile | The queues are read again after the timers, and its id is sent once |
| A reset | The backlog starts at the group's watermarks |
| A deleted topic | It cannot be told from one that the backup lacks, so it is created, and reported |
| A group of another cluster, or one that still belongs to it | Refused |
| Nodes of 0.4.0 | They lack the id ranges, and must be upgraded first |
| Stock clients | Their properties are copied. Their recall handles name the old group, and fail |

`GroupAdoptionTest` covers a promotion with a backlog, both decisions, waiting messages, fired, pending and cancelled timers, a missing topic, and the refusals other than another cluster's.

## What the cluster has

Both commands once guessed this: an adoption sent everything, and a rejoin compared one position that a leader reported. **Invariant:** they transfer exactly the records and outcomes that the cluster lacks,
by original id, and list the exceptions. `ClusterRecords` decides it.

| Source of the answer | Result |
|---|---|
| The epochs of the record ids in both copies | Chosen. They are checkpointed, so they survive a rebuild, and they differ from the point of any failover, promotion or restore |
| The epochs alone | A new leader's first entries precede its epoch, so the previous epoch covers about 100 ids too many for each election, and the first lost record would count as present. A term boundary of any replica, or the plan's shared prefix, closes that gap. Otherwise the last 4 KiB are searched by id |
| A search by id for every record | It takes round trips, and misses an expired message or a purged timer, which would then be sent again. Used only in that gap, and for records that moved to a group which the cluster has given up, since their source may have handed them over |
| The exact end of each epoch in the checkpoint | Not built. It needs a format version, and would not cover a failover that precedes the upgrade |

A topic or subscription is deleted, and not unshipped, if the fenced group had it before the first metadata update of its unshipped log.

Costs, not measured: a rejoin reads the whole prefix of each moved queue. It also sends consumed messages again. An adoption searches the cluster for each moved record that it may have.

Not covered: a repeated command sends plain messages again. An adoption starts at the backlog, so it omits what all consumer groups had consumed. Stock clients' recalls of attempts are not repeated.

## Wrong guesses

An independent model found these on real processes. `AdoptionCommandTest` and `AdoptGroupCommandTest` have them.

| Guess | Effect | Correction |
|---|---|---|
| The group's nodes are running | A restore marks them as removed, and the marker said that their data could be deleted | The command starts them |
| A record can be sent as it is | A retry names its topic's old id, so consumers skipped 16 of 16 | That property is removed |
| Consumers recreate their subscriptions | One that starts at the latest skipped its backlog | They are created first |
| One request at a time is fast enough | A rejoin over a 30 ms link spent over 4 minutes on 1,200 subscriptions that existed | Only missing ones are created, 16 at a time, and queues without a backlog are not read. Not timed again; the watermarks still take a round trip for each subscription |
| The group knows that it was given up | Not after a restore at other addresses | The command compares the topologies, and excludes the group |
