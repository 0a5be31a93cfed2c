# What remains after everything is deleted

`ExtremeOperationsTest` with `-Dextreme.seed=7 -Dextreme.steps=110` failed its disk check: 52.1 MB against a limit of 46.2 MB, three minutes
after the last deletion. Once that was fixed, it failed its heap check, which it had not reached before.

## Disk

`schedule/` held 15.4 MB, and its journal still began at offset 0. The first guess was that a deleted topic's timers within an hour fill
that space. They are only about 4,000 events. The journal is released up to the oldest unwritten event, a bucket with one timer is never
large enough to be written, and so those few events retained all later ones, although their buckets had been purged. Fired timers do the same,
since a drained bucket keeps its history for an hour. An idle replica also takes no checkpoint, and so deletes no file.

| Option | Result |
|---|---|
| Write the small tails to their files | Rejected by calculation: 4,000 blocks of 4 KiB take as much as the journal |
| Append the live tails to the journal again | Rejected by reading: repair needs the same entry at each journal offset on all replicas, and the tails differ between them |
| Extend the purge to near buckets | Rejected by reading: it takes a command for each bucket, and fire events name offsets that a copy would change |
| Clear the buckets whose timers all belong to deleted queues, up to 64 in a command, and then request two checkpoints | Chosen. The disk check passes |

A near bucket that also has a timer of another topic still retains the journal, up to its limit of three tail budgets.
`PurgeCrashTest` interleaves the command with live timers and crashes.

## Heap

A class histogram showed 3,029 to 9,083 `TopicMetadata` with no topic left. The sizes below are from heap dumps of the three nodes before the
fix, attributed along the shortest path from a root. An idle new node uses about 15 MB.

| Holder | MB | Bound |
|---|---|---|
| The id allocator's last allocation, with its metadata version | 1.2 | Fixed: it keeps only the counts |
| The update cache's image of an old version, on the leader | 1.8 | Fixed: a new version empties the cache |
| The routing metadata of the RocketMQ adapter's idle producer | 1.3 | One version, until its next send |
| Offsets, file lists and origins of index rows that have held messages | 4.3 to 5.0 | The row limit; rows are reused |
| The capacity of the queue of releasable keys | 1.0 | The most keys that were blocked at once |
| Empty timer buckets | 0.8 | 8,192 buckets, for an hour |
| Remembered metadata operations | 0.6 | 10,000 |
| Netty's pools | 1.1 to 2.5 | The thread count and the peak load |

None of these grows with the number of operations beyond its bound. Two runs before the heap fix ended at 38.7 MB and 37.1 MB, against limits of
36.9 MB and 36.6 MB. Two runs after it passed, in 157 s and, on 00ca0003, in 132 s; their margin was not recorded. A third, between
them, was stopped by an outer timeout about 95 s into the test's wait of 180 s, without a verdict.

## Queue ids

Reusing an id, and not only its row, was not built. A cancelled or dead timer names its queue for up to a year, and the replicas and clients
compare ids to tell an old queue from a new one, so a reused id could deliver a deleted topic's timer to another topic.
[memory.md](../docs/formats/wire-metadata.md#queue-ids) states the limit.
