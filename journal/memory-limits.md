# Memory limits of replicated state

## Problem

Release 0.1.0 had fixed limits on counts, chosen for a 4GiB node and checked on some paths only. Accepted requests stopped all three
nodes of a group with `OutOfMemoryError`, again after each restart:

- Raising a queue count multiplied it by the topic's subscriptions, with no check at all.
- Acknowledged ranges were limited for each consumer group, but not in total.
- Queue ids indexed a dozen arrays and were never reused, so creating and deleting topics only grew them.
- At 256MiB, the fixed limits were above the heap.

The one limit in bytes, on transactions, was checked for whole batches on the leader, so messages behind one transaction refused every topic.

## Decision

One ledger holds the bytes of eight kinds of state. Each kind has a fixed share of the smallest budget in the group, which the nodes
replicate through the log, so apply can refuse deterministically. One shared pool would use memory better, but then a flood of
subscriptions would refuse transactions. Within a share, a holder may take a multiple of what is free, which needs no count of holders.

The options below were compared by reading the code, not by building them.

### Splits and moves

A group cannot refuse metadata, and the controller does not know the subscriptions.

| Option | Why not |
|---|---|
| Check against the groups' periodic reports | They are up to 1 s old, and 500 groups subscribe faster than that |
| Allocate a subscription's tables lazily | The split succeeds, and the consumers can then never join again. It also needs a sparse checkpoint format |
| **Reserve in each group's log first** | Chosen. It costs one commit in each group, two in a row for a move, and needs their leaders |

### Queue ids

| Option | Why not |
|---|---|
| Reuse ids | A batch has one metadata version for all its records, so a released client could send a deleted topic's message into a new topic. Timers and held messages name queues too |
| Map ids to dense numbers in each replica | One more cache miss for each message, and repair needs equal file names on all replicas |
| **A generation above a reusable row** | Chosen. Existing ids are generation 0. The generations are finite: 1,023 |

A row's stored offsets continue across its queues, because a retired file may still await deletion under the same name.

### Wrapping around

The finite generations were a fault: 1,023 creations of a large topic ended all creation in a group. They now wrap around.

| Option | Assessment |
|---|---|
| 64-bit ids | Changes the record header, which released clients encode |
| Reuse a generation once a scan finds no reference to it | One dead timer in each generation would refuse topics for up to 366 days |
| **Compare log positions and metadata versions** | Chosen. It costs 8 bytes a queue, and nothing for a plain message |

Three places had relied on ascending ids: the controller's shortcut for generation 0, which would have handed out occupied rows; the binary
search that carries a subscription's progress across a layout change; and the test for a superseded queue.

## Results

Three local nodes with `memory-budget` 256MiB:

| Workload | Release 0.1.0 | Now |
|---|---|---|
| 500 subscriptions, then 100,000 queues | All nodes exit | Refused; 400 queues are accepted |
| 22 topics of 100,000 queues, each created, used and deleted | Nodes exit at the 13th | All complete |
| 40 consumer groups with half of 2,048 keys failing, on 1.2 million messages | Nodes exit | All 40 handle all other messages |
| 16 blocked keys with 70,000 sends each | Other topics time out | 104,858 are held, the rest refused; other topics send |

## What went wrong

- The first version only bounded the arrays. After every topic was deleted the heap was 28 MB against 9 MB at the start, so they now shrink.
- The ledger read zero while the heap was 53 MB against 15 MB. The pages of held messages and the shards of their hash tables were never
  released. A recount of the structures cannot find that; `ExtremeOperationsTest`, which measures the process, did.
- The same test found 145 MB of log on an empty node. Up to 64 MB were free segments that an idle log kept. Timers of deleted topics
  that are due within an hour are not purged, and held the rest, since compaction ran only under pressure.
- It also found two local caches that outlived deletions: the RocketMQ adapter's object for every queue (26 MB), and, by reading for more of
  that kind, the retention meter's marks.
- One more command at start-up shifted the timing of a repair test, and exposed a race: replay appended to a deleted index file, creating
  it with a hole, before the scrub had listed the missing files. That listing now precedes the first append.
