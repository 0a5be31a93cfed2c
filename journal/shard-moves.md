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
| A restored source | Its export ends, so the target starts again. Metadata with another owner makes it drop the shard |
| A restored target | It continues at its older cursor. If the source has handed over, it serves what it has |
| A backup | It is repeated if a group's shards changed between the groups' cut points |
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
