# Moving a shard

[shards.md](shards.md) has the whole design. This page is about the copy, the handover and the ids.

**Invariant.** At any time, exactly one group may change a shard's state. The source's *handed over* command is the only decision, and
it takes effect only if the target has durably stored the state as of the freeze, and nothing has changed that state since.

## States

| Group | State | Entered by the command | Left by |
|---|---|---|---|
| Source | Serving | | The target's first read |
| Source | Exporting | `BEGIN_EXPORT`. New timers and cancellations also go to a journal | A freeze; a restore or an oversized journal, after which the target starts again |
| Source | Frozen | `FREEZE_SHARD`, once a read has found the rest small | `DECIDE_MOVE`. Any change of the shard, a new leader and a timeout of 800 ms thaw it |
| Source | Handed over | `DECIDE_MOVE` with the id of the current freeze | Never |
| Target | Copying | `IMPORT_PAGE` | The last page of a freeze |
| Target | Ready | That page, if memory suffices and none of its timers was dropped | `LEARN_DECISION`, with the source's decision; or metadata that ends the move |
| Target | Active | `LEARN_DECISION` | Never |

The target drives, and the source keeps no state for a reader: each read has the cursor of the last imported page. So a new leader
of either group continues from replicated state, and a repeated or late request reads again. The decision is always answered from
apply, because a deposed leader could not know of a later freeze.

## Interactions

| With | What happens |
|---|---|
| A failover of the source | The new leader thaws. The export and its journal are replicated, so the copy continues |
| A failover of the target | The new leader continues at the cursor. If it is ready, it asks for the decision |
| A split | The controller does not split a moving shard. Timers that name an ancestor are selected by key hash |
| A reset | It waits during the freeze. A reset below the copied backlog reads history |
| An open transaction | It moves with its FIFOs. One that spans the boundary delays the freeze, and new ones are refused |
| A pending timer | See below |
| A topic's deletion or creation | It thaws a frozen shard. A page or freeze with other queues than the target's is not imported |
| A cancelled move | The source refuses to freeze and reports that. If it has handed over first, the move completes |
| A restored source | Its export ends, so the target starts again. Metadata with another owner makes it drop the shard. Before it serves, it asks the target of each pending move, since the controller may not know of the handover |
| A restored target | It continues at its older cursor. If the source has handed over, it serves what it has |
| A backup | Its cut pauses apply in all groups, and every message between the groups of a move is sent from applied state. So a backup with a step has its cause too, and needs no further rule |
| A stock client | See "Attempts" |
| A full disk or memory limit in the target | The target stops reading or does not become ready, and reports why. The source serves |
| Mixed versions | A move needs format version 4 in both groups |
| A 0.3.0 client | It gets the rejection that it knows. Brokers forward its cancellations and decisions, and relay check-backs through the group that its ids name. Its consumer sees the new id of a moved message |

## Timers

A timer can fire, be cancelled or be scheduled while millions are copied, and the frozen part must not depend on their number.

- The copy reads the buckets in due order, each in log order, and then the journal. That keeps the order of equal due times.
- The target schedules the copies as ordinary timers of hidden queues. One that falls due before *ready* is dropped: the source fires it,
  and it arrives as backlog.
- The two groups' firing is never at the same point. So the freeze names a *horizon*, 2 s ahead of the target's clock and above all
  that either group has fired. Copies due by the horizon are *void*, and the source sends the exact pending ones again. That part
  is proportional to the firing rate, and a burst delays the freeze.
- A ready target lets timers fire into the hidden queues, because the source may be unreachable for hours. After a thaw, it copies the
  backlog of those queues again.
- A cancellation names the source's record. The target keeps it in a replicated list until its leader has found the copy, and fires
  nothing beyond the earliest due time in that list.

| Option | Why not |
|---|---|
| The target stops firing until the decision | An unreachable source would delay the timers of the target's other shards |
| A cursor for each bucket, without a journal | Splits and purges replace buckets |
| Resume a bucket by due time and position | Each page would read the whole bucket, records would be read in random order, and a transaction's timer would change its place |
| Cancel by the source's id in apply | Each of five readers of schedule events would need a map from ids to positions, in unbounded memory |
| Find the copy before the page is proposed | A scan of a coarse bucket would be part of the freeze |

## Ids

An imported record has the flag 4 and an origin property. The flag is the authority: a producer cannot set it, and stored records
that happen to have the property are unaffected.

Handles and transaction ids are unchanged, and carry no routing hash. A hash would not help the ids that 0.3.0 has issued, and would
also need the topic. Instead, a group that may have given a record away asks all groups, and a client whose id names a removed group
asks any group to do so. A group that has imported nothing of that origin answers without a read. An imported timer has an *alias* event
in its bucket, so memory does not grow with the timers.

A 0.3.0 checker takes an id's group from the connection, so under the target's id it would not find its local transaction, and would roll it back.
The target therefore relays such checks through the first group.

## Attempts

| State | Moves as |
|---|---|
| Call ids of the last minute | Rows with the original record id |
| Timers whose acknowledgement is in doubt | Rows, which the source deletes. It forwards a report that was in flight |
| Recall fences, up to 8 MB | Eviction marks for each sender, so the target probes the attempts that they cover |
| Half messages that no client knows yet | Their ids, so they still expire |

Keeping the timers' rows in both groups would have needed no forwarding, but one group could then withdraw a timer that the other had acknowledged.

## What the freeze costs

The freeze takes four commits. The source fires no timer and applies no decision or cancellation meanwhile, since those name no queue.

| Option for sends | Result |
|---|---|
| Delay all (first design) | A silent target delayed every key of the source for 800 ms, again and again |
| Delay only the batches that have the shard's records | Nearly every batch has one, and its successors cannot pass it |
| A session for each shard | A producer learns of a pending move only at its next refresh, up to 10 s later |
| Reject the shard's records in apply (chosen) | The rest of the batch is stored. The producer resends them as after a handover, where it has to anyway. During a long freeze, it does so once for every two round trips, and each attempt takes log space |

## Wrong guesses, and what found them

| Guess | Found by | Correction |
|---|---|---|
| Position and due time identify a void copy | The first run of `MoveFaultTest` lost timers | A delayed half message is copied before the freeze, and scheduled after it. It is exempt |
| A bucket whose queues are all gone can be swept | The same: a late cancellation got `TIMER_NOT_FOUND` | The source keeps the history of timers that may have moved |
| Some group has the events of a cancelled timer | 16 of 400 seeds of that test | After a purge, the first group verifies the handle against the record |
| A recall has to follow a handover once | The simulator delivered recalled copies | It repeats its visit of the source, which may hand over meanwhile. It follows once for each ownership version |
| Only the handover removes queues from a source | Reading | A restored group skips versions, so transactions are dropped after any loss of a queue |

## Limits

- The outcome of a decision or a firing stays in the group where it happened. After that group's removal, a repeated request gets `GROUP_NOT_FOUND`, or `TRANSACTION_NOT_FOUND` if the id names another group.
- A cancellation of a moved timer reads its bucket in the owner, and is sent to all groups.

## Remaining work, in order

1. Shorten the handover, whose costs for each topic now dominate; see [move-cost.md](move-cost.md).
2. Let timers fire and decisions apply outside the frozen shard.
