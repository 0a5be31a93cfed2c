# Splitting a queue in place

## Problem

A split has to be one log command that copies no message ([shards.md](shards.md)). Every reader of 0.3.0 assumes that a queue's offsets are dense, that its index is
its own, and that a record names its queue. The format is in [docs/formats/queue-history.md](../docs/formats/queue-history.md).

**Invariant.** Each message that a queue had at its split is in exactly one child, at its old offset. Each message that becomes visible later goes to the queue that has its key then.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a reader sees a sibling's entry | As an *absent* entry at its offset, which keeps its visible position | Batches with explicit offsets: every reader and binary search would change. An absent entry is a tag filter's gap, which clients already know |
| Where the filter lives | In `QueueIndexStore`, below all readers | In delivery: searches, lags, quotas and the simulator would each need their own |
| Who owns the shared files | Nobody. A file stays while any part needs it, and a row may have holes | Prefix-only deletion: one stalled child would keep all later files of the first child, 40 bytes a message without a bound |
| What compaction scans | Stored rows, with the queues that read each | Queues: a child that gets an already scanned row during the pass would lose its records |
| The order key of held messages and rejected sends | The first queue of the lineage | Rekeying the FIFOs at each split: it visits all held messages, and a child's id with an older position defeats the check for reused ids |
| A timer without a routing hash | The fire command waits for its record | Publishing it to all children and filtering on read: 2.4 million timers times 256 children |
| An old index entry | Its whole record is read and verified | Its header: a flipped bit in the high half of the hash would hide the message from its queue |
| Sizes of old entries | Divided by the low half of the hash, without a read | Exact: a quota scan would read the whole backlog's records |
| Exact lags | A cached bitmap for each 8,192 offsets that a query touches | A bitmap of the whole part: 12 MB for each child of 100 million entries |

An unsplit queue pays one bit test for each record, in a set of one bit a queue. Delivery compares each record's queue id while it copies it. Neither was timed.

## Interactions

| A split meets | Result | Test |
|---|---|---|
| A restart, a snapshot, skipped metadata versions | Layouts and lineages are in the checkpoint; parents follow from two layouts | `QueueSplitTest`, `HistoryScenarioTest` |
| Another split | Parts and filters compose | `eachChildHasItsKeysOfAllGenerationsAtTheirOffsets` |
| A move of one child | The others keep its row's old entries, also after its id is reused | `siblingKeepsTheSharedIndexAfterItsRowIsReused` |
| A reset, a lag, a quota | Each message counts once | `lagCountsEachInheritedMessageOnce`, `quotaCountsEachInheritedMessageOnce` |
| An open transaction | It holds its key only, in whichever child | `openTransactionHoldsOnlyItsKeyAcrossSplits` |
| A pending timer | It fires into its key's child | `timersFireIntoTheChildOfTheirKey` |
| The topic's deletion | The lineage stays until no held message can name it | `heldMessagesOfASplitTopicAreDroppedAfterItsDeletion` |
| Expiry, compaction, a repair | An entry lives while any child needs it | `sharedIndexLivesUntilEveryChildHasExpiredItAndKeepsNoLaterFile`, `SharedIndexTest` |
| Data of version 3 | Routing hashes come from the records | The cases with version 3 in `QueueSplitTest` |
| A producer with old metadata | It is accepted, and a refusal still stops its key | `refusedSendToTheParentStopsItsKeyInTheChild` |
| A running fetch, a reader's stream | They fail, and are repeated | `readsThatASplitOvertakesFail` |
| A queue selector | Its messages stay in the selected queue | `messagesThatASelectorHasPlacedStayInTheirQueue` |

## What failed

- The simulator found that replicas disagreed on `index-layouts`. A restart raised the expired position of a layout without parts, which the split had not.
- `storage verify` reported wrong end offsets. Its replay discarded entries through the call that also drops parts, and so changed replicated state.
- The verifier's replay lacked the compacted files, from which an old timer takes its routing hash (growth seed 5114). It now copies them while such timers are pending.

## Limits

A child's reader passes a sibling's entries at the speed of an index scan, so 256 children read their shared index 256 times.
