# Object storage

## Problem

Thirty days of the shop's 9 TB a day need 16 TB on each of 72 nodes. With smaller disks, history expires early and a stalled consumer stops the sends.
The format is in [docs/formats/archive.md](../docs/formats/archive.md).

**Invariant.** Each unexpired offset is readable, with its id, from the log or from an object that the group's manifest lists. A replica frees a message only after the log
has the update that lists it. An object is deleted only by its owner, and only when no present or future manifest or pin can list it. Apply never waits for the store.

## Interactions

Tests are in `ArchiveTest` and `ArchiveFaultTest`, unless they are named otherwise. A quarter of the simulator's seeds have a failing store, and end with a comparison of its objects with the manifests.

| The archive meets | Result | Test |
|---|---|---|
| A crash, a failover, a failed or late request | The next epoch's listing deletes the leftovers | `faultAtEachRequestOfUploadsAndDeletionsLosesNothingAndLeavesNoOrphan`, `ObjectStorageTest` |
| A deposed leader | It spares later epochs, and repeats no name | `leaderSparesTheObjectsOfLaterLeadersAndOfOtherOwners`, `ObjectStorageTest#leaderThatFailsAtEachStep…` |
| A rebuild | The snapshot has only local files | `ObjectStorageTest` |
| A repair of an index | A lagging replica takes no zeros for archived entries | `QueueIndexRepairTest` |
| A split | Children filter the parent's stream | `childrenOfASplitReadTheirKeysFromTheArchive` |
| A move | The backlog is copied. History stays in the source's archive | `movedQueueKeepsArchivedMessages`, `importedBacklogOfASplitQueueDoesNotExpireBeforeItsAge` |
| A group's removal | History is copied, and the objects are deleted first | `removalOfTheSourceCopiesItsHistoryAndWaitsForTheDeletionOfItsObjects` |
| A reset, a search, an id | The same offsets | `searchesAndIdsFindArchivedMessages`, `ObjectStorageTest` |
| An open transaction, a pending timer | Local until visible | `pendingTimerAndOpenTransactionStayLocalAndAreArchivedOnceVisible` |
| Retention, a topic's deletion | Dead segments go | `retentionDeletesObjects…`, `retentionSizeCountsArchivedMessages`, `oneOldMessageKeepsOnlyItsSegment` |
| A backup | It pins the manifest | `pinKeepsExpiredObjectsUntilItsEnd`, `pinOfAPositionBeforeARemoval…` |
| A restore or promotion | A new owner, which deletes no earlier object or backup | `restoredGroupReadsButNeverDeletesTheOriginalsObjects`, `ObjectStorageTest` |
| An outage and a full disk | Sends are refused with the cause. Nothing expires | `outageStopsSendsOnlyWhenTheDiskIsFull…`, `outageDoesNotDrop…`, `hangingStoreDelaysOnlyTheArchivedQueue` |
| Mixed versions, sealed queues | No upload, and early expiry as before | Simulator seeds with an upgrade |
| Stock clients, the console | They send the same requests | No test of their own |

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is archived | Stored rows, below all layouts | A third kind of `IndexPart`: two layout elements for each of 30,000 queues, and every split, handover and import would have to know it |
| Finding an offset | Each directory has every stream's end offset, so the manifest needs none | Offsets in the manifest: 4 MB a page at 30,000 queues (computed) |
| Large segments | Many objects of one PUT each | Multipart uploads: abandoned parts are invisible orphans |
| Deleting | A listing, checked against the manifest | A logged list of garbage: it cannot know what a crashed leader wrote |
| Old backups | Pins of the root, with an end time | A delay of deletions: a rewritten page would make all older history unreadable from the backup's root |
| A restored cluster | Never deletes the original's objects | Taking them over: it cannot know that the original is gone |
| Moved history | Read through the source's leader | The target reads the source's objects: it needs shared ownership of segments |

## Log order or queue order

A model (`experiments/archive-layout`), not a measurement: 8 GiB of 1 KiB messages in 300 topics of 100 queues, with Zipf sizes, and segments of 1 GiB. A request may span gaps of 1 MiB. Indexes are not counted.

| Replay | Log order | Sorted by queue |
|---|---|---|
| A queue of the largest topic | 2,924 requests, 293 times the bytes | 8 requests |
| The largest topic | 512 requests, 8 times | 64 |
| The 31st topic | 582 requests, 172 times | 8 |
| A queue of the smallest topic | 62 requests | 8 |
| The smallest topic | 2,704 requests, 205 times | 8 |
| All topics | 512 requests | 512 |

## Measurements

Three nodes, MinIO and the clients shared three cores of a machine with a load average of 25 to 250, so only the counts are reliable.
`MEMORY_BUDGET=1GiB DISK_BUDGET=1GiB FILL_FACTOR=2 benchmarks/object-storage replay` has 30,000 queues, segments of 64 MiB and objects of 4 MiB.

| | Queues take turns | In the order of the objects | And all cursors join at once |
|---|---|---|---|
| PUT per GiB | 270 | 269 | 270 |
| First old message of a queue, in a new client; later ones | 1.4 s; 0.39 to 0.45 s | 1.4 s; 0.36 to 0.63 s | 1.3 s; 0.62 to 1.14 s |
| One topic of 249 MiB | 47 MiB/s, 378 GET | 41 MiB/s, 386 GET | 35 MiB/s, 355 GET |
| All topics, 2 GiB | 21 MiB/s, 23,055 GET of 20 GiB | 20 MiB/s, 22,897 GET | 20 MiB/s, 23,047 GET |

The store itself served 1,085 to 1,922 MiB/s, and a replay of all queues read each archived byte about 13 times.
I guessed that the queues drift apart, and then that cursors which join late each replay alone. Neither change moved the count.

### The cause of the repeated reads

The first guess was right, and its fix was in the wrong code: it ordered the cursors of a *stream*, but the benchmark's reader has no group, and sends `FETCH`.
It took its queues in turns, a sparse queue passed many segments in one turn, and the second read in a chunk loaded 1 to 4 MiB for a block of 3 KiB.

| Change | Purpose |
|---|---|
| A fetch returns the rank of the queue's next block, and the reader fetches the lowest first | One pass over the archive |
| A request covers the blocks that earlier reads have announced, instead of whole chunks | Clients that pull in any order, as RocketMQ's do, load few bytes in vain. Requests run ahead across segments |
| 16 fetches in flight instead of 8, and 32 threads for the store instead of 16 | Latency |
| A delivery from a split queue passes up to 15 blocks of its siblings in one task | In growth seeds 100851 and 101143 of 416b3305, about 90 children each read their parent's blocks one by one, and timers waited behind them. The first seed now passes; the second is still 35 ms late |

The first two were measured only together. With the command above, on the same busy cores:

| | Before | After |
|---|---|---|
| PUT per GiB | 270 | 267 to 269 |
| All topics: 2 GiB, of which 1.6 are archived | 23,047 GET of 20 GiB | 3,596 GET of 2.1 GiB |
| One topic of 249 MiB | 355 to 386 GET | 263 GET of 228 MiB, the mean of three passes |

The first rule for reading ahead skipped only the last announced chunk. Announcements that another reader had left behind then made it request each block alone:
826 and 1,466 GET for that topic. A chunk now waits until 16 announcements have not extended it.

### On a machine of its own

Three alternating runs of the commits before and after the change, on 32 cores (AMD EPYC). The replay above had 18 of them, with its data on tmpfs. Each range is of all three runs.

| | Before | After |
|---|---|---|
| First old message, in a new client; later ones | 0.55 to 0.67 s; at most 0.34 s | 0.53 to 0.67 s; at most 0.35 s |
| One topic, first pass | 81 to 99 MiB/s | 85 to 104 MiB/s |
| Its third pass | 134, 154 and 186 MiB/s | 120, 233 and 265 MiB/s |
| Its requests in three passes | About 1,100 GET of 990 MiB | About 790 GET of 690 MiB |
| All topics | Unfinished in each run, which ended after 72 s | Two unfinished; one at 71 MiB/s, with 4,010 GET of 2.1 GiB |

The store served 2,277 MiB/s in the one run that reached that step, so **the target of 70% is still missed: the best pass has 12%**. The ranges overlap, so no gain in the rate is shown.
A pass takes 1 to 3 s, includes the reader's start of about 0.2 s, and mostly still speeds up, so the steady rate is unknown. I have no usable profile of the remaining time.

The other 14 cores ran `DISK_BUDGET=1536MiB benchmarks/object-storage live --rate=29200 --warm-up=13s --duration=15s`, without a store before and with one after. Each run uploaded about 410 MiB.

| | Without a store | With one |
|---|---|---|
| CPU of three nodes for each message | 135, 137 and 138 µs | 155, 162 and 164 µs |
| Of that, the leader's optimizing compiler | 6 to 9 µs | 15 to 19 µs |
| The leader's `store-write` and `broker-read` threads | Under 1 µs each | 4.6 to 5.0 µs together |
| Acknowledgement p99 | 9.7, 9.7 and 25 ms | 16, 20 and 24 ms |
| Runs within limits | Two | One |

That is 18% more CPU against a target of 15%. About 10 of the 24 µs are the compiler's, because the uploads began with the measured 15 s; a longer run is due.

### Outages

`VALUES=outage DISK_BUDGET=4GiB benchmarks/object-storage live --rate=4000 --duration=360s` stopped the store for 5 minutes. No send failed, no promise was broken, and the upload lag
was 0 at the end. The acknowledgement p99 was 44 ms, mostly in the shared disk's writes, which is not within limits.
A second run at 2,500/s with budgets of 1 GiB and 2 GiB, on three busy cores, also had no failed send and no violation. It ended with 818 MiB archived and no lag, and had a p99 of 25 ms.

## Mistakes

- The automatic backlog quota refused sends when a burst outran the upload, and would have made a `drop` topic lose its whole archived backlog in an outage. It no longer applies.
- Times were bounded by the timeline at an entry's start. A span can begin inside the entry, so the first entry after a pause got an old time, and a reader from a time skipped it.
- A deleted queue's row keeps its range, so its segments stayed live.
- Blocks omit the offsets between them that hold no message. A binary search took such a gap for an expired prefix, so a queue that was split, moved and archived expired fresh messages.
- A trial restore has the original's store, and its `backup --keep` deleted the original's backups.
- The table of imported ids would have stayed on the disk for all archived history.

## What remains

1. Make a replay faster: each block is one read slot, two thread hand-offs and one frame, and each child of a split reads all of its parent's blocks.
2. Measure on a quiet machine: ten times the disk, and restart and rebuild times at two sizes of history. The benchmark has these cases.
3. Rewrite segments that are mostly dead, so that one long retention does not keep all topics, and a deleted topic's bytes go. Compress blocks.
4. Let an operator hand the objects of an earlier owner to a restored, promoted or failed-over group. They are never deleted now, nor are the pinned objects of a removed group.
5. Count archived messages toward an explicit `backlog-quota`, and history that stays in a source toward `retention-size`.
6. Move an archived backlog by reference too. It is copied one block for each page, which is slow for sparse queues.
7. A backup into the store fails if a node that copies for it does, and a backup to a directory is not checked against the store.
8. Tests with stock clients, the console and a secured cluster's backup into the store. Nothing has run against Amazon S3 itself.
