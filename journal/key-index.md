# The index of lookup keys

## Problem

A Remoting search by `KEYS` or unique key scanned the topic for 15 s. The Java client shows an empty, incomplete result as "no message", and
[no response can prevent that](bugs/remoting-key-search-omits-messages.md). So the search has to finish. The format is in [docs/formats/key-index.md](../docs/formats/key-index.md).

**Invariant.** The index excludes an offset only if its message lacks the key. It rests on one fact: within a restore generation, an offset of a queue id never gets another message.

## Options

Only the last was built. The figures are estimates for a group with 1.1 TB of 1 KiB messages.

| Design | Cost | Why not |
|---|---|---|
| A signature in each index entry | 8 bytes for every message, native ones too. A search reads over 50 GB | Old data has none, and archived entries are recomputed from their records |
| A replicated hash table of positions, like that of imported ids | 40 bytes for each key, written twice | One old record keeps the whole table. It needs separate code for old data, the archive and remote prefixes |
| A filter for each log segment | About 4 bytes for each message | A match names 64 MiB of log, which compaction, moves and uploads take apart |
| Local fingerprints by queue and offset | 4 bytes for each word: 9 to 13 GB | Chosen. One reader of queues serves old data, compacted files, splits, moves and the archive, and no promise depends on the files |

The price is that a replica which lacks the files must read the messages again, and that a search is linear in the topic's messages, at about 1/100 of their bytes.
Sorted runs would make it logarithmic, and need merges.

New messages are indexed from memory, because the log bypasses the page cache: indexing a page at a time would be one disk read for each message of a sparse queue.
Native traffic pays one more comparison for each property name, in a loop that already ran.

## Interactions

Tests are in `KeyIndexTest`, unless they are named otherwise.

| The index meets | Result | Test |
|---|---|---|
| A failover, a crash | Every replica has its own. Unwritten pages are read again | `restartKeepsTheWrittenPages`, `indexIsRebuiltAfterAPowerLoss` |
| A damaged file | It excludes nothing, and is built again | `damagedFileExcludesNothingAndIsRebuilt` |
| A split | The parent's entries are a superset. A child reads its own | `childOfASplitIndexesItsInheritedMessages` |
| A move, the archive | The leader reads through them | `archivedAndMovedMessagesAreIndexed` |
| A timer, a transaction | Indexed once visible | `timerIsIndexedAtItsOffset` |
| Expiry, a topic's deletion | The files go | `filesOfExpiredMessagesAndDeletedTopicsAreDeleted` |
| A restore or promotion | The generation is in each file's name and checksum | None |
| A full disk | The files count toward `disk-budget`. A failed write drops its file, and pauses the index for 10 s | `indexStaysWithinAnEighthOfTheDiskBudget`; none for the failed write |
| Mixed versions | Nothing before version 4; then old messages are read | `messagesOfFormatVersion3…`, `KeySearchTimeLimitTest#groupBelowFormatVersion4IsScanned` |
| Native clients, stock clients | Not indexed; indexed | `nativeTopicHasNoIndex`, `KeySearchTest` |

## What remains

The CPU cost for stock traffic and the rate of a search are not measured. `pomelo message find --key` has no time limit, and still scans.
A table of fingerprints in each archived segment would remove the limit on the disk, and the reads after a rebuild.
