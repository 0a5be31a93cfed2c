# Converting the sealed queues of 0.3.0

This is a design from reading. Only the fixture and its test exist; nothing below is built or measured.

## Problem

At format version 4, a sealed queue still disappears only when it is empty. Until then, `SuccessorGate` withholds whole successors, `ShardCatalog` refuses to split
the topic, and `ReassignmentDriver` moves no shard. A timer can keep that state for 366 days, and a long retention for longer.

**Invariant.** At each log position, a subscription reads a key either from its old lineage or from its merged queue. The merged queue has each retained message of the lineage,
in its key's order, and marks as acknowledged only what was acknowledged.

## What the stored data can contain

| Fact | Consequence |
|---|---|
| A lineage crosses groups, and one sealed queue can overlap the shards of several | A direct merge would need one decision of several sources |
| A sealed queue still grows, by commits and firings | Its end must be fixed by a command |
| A message can be *visible* in a successor while its key's transaction is open in a predecessor | Concatenation alone would deliver it before the half message |
| A subscription has a watermark and up to 1,024 ranges in each queue of a lineage | Their union can exceed the limit |
| A transaction can have keys that now belong to different groups | It cannot move whole |

## Decision: gather, then merge

1. **Gather.** An ordinary move brings each sealed queue, still sealed, to the group that owns its hashes. It has one source and one decision, and `broker.move` already carries timers,
   transactions, progress, ids and history. A sealed queue that spans shards is first split at their boundaries.
2. **Merge.** The lineage is now in one log. The group copies it into hidden queues, one for each open queue, and switches in one command. Timers and transactions stay where they are.

A lineage that never left its group needs only the merge. The unit of a merge is one topic in one shard, and a group runs one at a time.

## States

| Step | Controller | Owner of the shard | Other group with sealed queues |
|---|---|---|---|
| 0 Waiting | Until all groups report version 4, and no unconfirmed seal or inheritance remains | | |
| 1 Cut | `ShardStep` `SPLIT_SEALED` | | `QueueSplit`; the children are sealed |
| 2 Gathering | Publishes a `ShardMove` that maps only sealed queues and changes no owner. `MoveTracker` follows it until the history is copied | `IMPORT_PAGE`, `LEARN_DECISION` | `BEGIN_EXPORT`, `FREEZE_SHARD`, `DECIDE_MOVE` |
| 3 Merging | `BEGIN_MERGE` reserves memory and ids, and publishes the pending merge | Applying that metadata opens the hidden queues and logs the *cut*. Then `MERGE_PAGE`, under `ImportThrottle` | |
| 4 Merged | | `FINISH_MERGE`, the only decision | |
| 5 Published | `END_MERGE`, on the group's report: the new ranges replace the sealed and the open ones | Deletes the old queues | |

The **cut** stores each sealed queue's start and end offsets, and the *deferred keys*: those with a half or held message in a sealed queue. From the cut on,
a timer of a sealed queue fires into the open queue of its key, which is allowed because 0.3.0 never ordered it with the successor. Nothing in the lineage expires during a merge.

`MERGE_PAGE` has the records, encoded again with `RecordOrigin`, and the cursor before and after it. Apply ignores a page whose first cursor is not the stored one.
`FINISH_MERGE` is proposed once the rest fits in one page. The leader delays sends, decisions and firing from reading that rest until the command is applied, as in a freeze.
Apply refuses the command if an old queue's end has changed since.

## What carries over

| State | How |
|---|---|
| Order | A merged queue is a sequence of *segments*: each overlapping sealed queue by ascending `sealedVersion`, then the open queue, then the deferred messages |
| Offsets | In a segment, new offset = old offset + a constant. Another queue's key and a deferred message leave an absent entry, as after a split. The first offset is above every end offset of the lineage, so a client with its own offsets gets duplicates and no gap. |
| Queue numbers | The merged queue takes the open queue's number, so selectors keep their order. Keyless messages of a sealed queue go to the first overlapping queue |
| Progress | `FINISH_MERGE` shifts each watermark and range by its segment's constant, and unites them. It reads no record, so commits and resets during the copy need no handling. Above 1,024 ranges it drops the highest, which causes duplicates and no gap. A subscription that lacks a sealed queue starts where `HandoverRead` would report |
| Running calls | The switch revokes the old queues as a split does, and their key leases pass to the merged queue |
| Deferred keys | Their messages after the cut and in later generations are copied last, in generation order. If the transaction is still open at the switch, they are staged (`stageRecord`) and join its FIFO as held messages. An unordered subscription that had acknowledged one receives it again |
| Transactions | Their ids do not change. Half and held messages find the merged queue by key hash. The FIFOs of one key in several generations are joined, oldest first, under one `OrderKey` |
| Timers | Their handles do not change. `QueueLineages` maps each old queue id to the merged queues, so no timer is copied in the merge |
| Message ids | `RecordOrigin` and the table of original ids, as for a move |
| Times | `visibleAtMs` is the running maximum of the original times, so that a reset to a time never skips and retention never expires early |
| Producer sequences | They belong to the group's sessions, and stay. A send that names the old open queue is routed by key hash |

## Interactions

Each row needs a test.

| The conversion meets | Result |
|---|---|
| A crash or failover of a group | The cut, the cursor and the hidden queues are replicated, so the new leader continues. Before `FINISH_MERGE` the old queues are complete; after it, only the merged ones are used |
| A failover of the controller | Each step follows from metadata and reports. Between steps 4 and 5, a pure function applies the pending merge to the metadata, as for a move |
| A split or a move | They wait, as they do now |
| A reset | Before the switch it changes the old progress. One that was planned before and arrives after is refused by its layout version |
| A transaction that spans shards | It delays that gather until its decision, and `cluster progress` names it. It does not delay a merge |
| A topic's deletion | It removes the pending merge and the hidden queues |
| A restore | A gather follows the rules of moves. A group that is restored to before a published merge must still merge locally, so the published metadata keeps the old ranges until no backup can need them |
| A full disk or memory limit | The copy pauses and reports why, and the old queues serve. A merge needs free space for one topic's part of one shard |
| A mixed-version cluster | Nothing starts |
| 0.3.0 and stock clients | They see new queue ids, as after a move. An old receipt fails, and its message is delivered again |

## Options rejected

| Option | Why not |
|---|---|
| Wait until the sealed queues are empty | That is the present state |
| Merge from all sources at once | A two-phase commit: a source could no longer thaw by itself, and its timers would wait for another group |
| Make the sealed queues the open queue's remote prefix | The open queue already uses those offsets, and a prefix must be immutable, while commits still arrive |
| Copy only index entries | Visible positions must ascend with offsets, and gathered records are later in the log than the open queue's |
| Interleave the queues by time, or number the messages densely | Progress could then be mapped only by reading records in apply, and interleaving turns a watermark into unbounded ranges |
| Copy only the backlog | A reset or a new subscription would lose history |

## Steps

1. Metadata: the pending merge, its pure function, and the controller's `BEGIN_MERGE` and `END_MERGE`.
2. The segment table and the progress mapping, as pure classes in `broker.migration`, with property tests.
3. The cut, `MERGE_PAGE` and `FINISH_MERGE`, reusing `HiddenQueues`, `BacklogRead` and `importPage`. Test one group with a crash after each command.
4. Timers by lineage, deferred keys and joined FIFOs.
5. Gather: `SPLIT_SEALED`, and a move that selects its state by queue id instead of by shard.
6. Remove the mark from `SealedQueuesDataTest#noSealedQueueRemains`. Its other tests then run on converted data. Add kills during the conversion, and a rolling upgrade under load.
7. Start simulator seeds from sealed data, and document the commands and the disk space in docs/formats and the upgrade steps.

## To check first

- `QueueLineages` and `OrderKey` were made for one parent with several children. A merge gives a child several parents.
- Imported backlog takes its visible position from the import. Merged history must expire by `visibleAtMs` instead, or its retention starts again.
- Deferred messages follow the open queue's end, so they are part of the last page, and count against the limits of held messages. If they do not fit, the merge waits for the decision.
- An absent entry must not count as unacknowledged, or the gaps between segments use up ranges.
- "Until no backup can need them" has no bound yet. The alternative is to refuse such a restore of a single group, with a clear error.

## The fixture

`integration-tests/src/test/create-sealed-queues-fixture` runs 0.3.0: 2 queues, a split to 4, a move to a second group, and a split to 8. That leaves 10 sealed queues in three generations.
Each generation has visible messages, 4 timers a year ahead, and 4 open transactions with messages behind them in that and each later generation.
`audit` has read nothing. `billing`, `stock` and `shipping` stop inside generations 0, 1 and 3, and `billing` has three acknowledged ranges from `dead-letter add`.

It lacks a failing key, a transaction with several keys, keyless messages, timers that fired after a seal, a second co-located topic, `transaction-order=commit`, and compacted files.
