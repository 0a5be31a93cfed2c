# Atomic splits and whole-shard moves

## Problem

In 0.3.0, growth seals a queue and opens successors. A key then lives in several queues, and the sealed one keeps gaining timers and
commits. Seventeen files rebuild a key's order, 73 bug files involve a seal, and removing a group can wait 366 days for a timer.

**Invariant.** At each log position, one queue of one group owns all of a key's state: messages, timers, half messages, held messages,
progress and the attempts of stock sends.

## The parts

| Part | Decision | Details |
|---|---|---|
| Metadata | A *shard* has an id, an owner group, an ownership epoch and a hash range, of all co-located topics or of one small topic. Every queue range names its shard. A group's co-located range of 0.3.0 becomes the shard with the group's id. New fields are trailing sections, which 0.3.0 ignores | shard-placement.md |
| Split | The metadata update that narrows a queue and opens others inside its old hash range is the one log command. The first child keeps the queue's id, number and keyless messages. A broker derives each child's parent from its own previous layout, so it may skip versions | queue-splits.md |
| Routing in apply | A record, timer, commit or held message finds its queue by key hash when it becomes visible. A send that names a split queue is not rejected | queue-splits.md |
| Lower offsets | A queue's offsets below some boundary can live elsewhere: in an ancestor's index, filtered by hash range; in another group (the *remote prefix*); later in an object store. One abstraction serves all three | queue-history.md |
| Move | The controller publishes a pending move, with the target's queue ids. The target pulls the live state through its own log. The source freezes, and logs the only decision | shard-moves.md |
| Routing after the decision | A pure function applies a pending move to a copy of the metadata. Brokers and clients that learn of the decision apply it at once, so the controller is not in the frozen interval | shard-moves.md |
| Ids | An imported record is encoded again, with the target's queue id and one reserved property: its first group, its first record id and the time at which it became visible. It is then an ordinary record for compaction, repair and timer bodies | shard-moves.md |
| Producer sequences | They stay in the source. A producer sends nothing of a key to the target while a send of that key to the source is unanswered, and the source answers retries from its own session | shard-moves.md |
| Consumers | A split or move revokes the queue, and its progress is copied to each child or to the target. A member releases a queue at once, and keeps the keys of its running calls leased | key-leases.md |
| Stored seals | The package `broker.migration` serves them. Below format version 4 it applies the old commands, and withholds a successor from a subscription that has not finished its predecessors. At version 4 it merges each lineage | seal-migration.md |

## States of a move

| Step | Controller | Source | Target |
|---|---|---|---|
| 1 | Splits the shard if its boundary is new, reserves memory in the target, and publishes the pending move | Serves. Refuses new transactions that span the boundary | Opens hidden queues |
| 2 | | Serves, and answers reads of the live state | Imports the backlog and the timers, under admission control |
| 3 | | Logs *freeze*, once the rest is small and no open transaction spans the boundary | Imports the rest, and logs *ready* |
| 4 | | Logs *handed over*; or *thawed* if the target is not ready within 1 s, and returns to step 2 | Asks the source for the decision, and logs *activate* |
| 5 | Publishes the new owner and epoch | Serves reads of history | Serves, and copies the history |
| 6 | Ends the move | Deletes its copy | |
