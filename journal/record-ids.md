# Ids that survive a restore

## Problem

An id was a log position, and a restored log repeats positions. After a cold restore, 18 of 200 transaction ids had been issued before, and
a ledger answered a check for another order. Session ids were positions too, and membership ids, topic ids, queue ids and metadata versions
are counters that a restore winds back.

## Options

| Option | Why not, or why |
|---|---|
| A random suffix in the id's text | Released clients and RocketMQ's 64-bit offset ids build ids from the position alone, so they would stay exposed. |
| A gap in the log at each restore | Retention, lag and disk accounting subtract positions everywhere. It also needs the restore to be detected, and a rollback of whole machines is not. |
| A restore counter in the position's high bits | Two restores of one copy count to the same number. |
| A random base for each epoch | Ranges grow without bound: a petabyte of later log covers a thousandth of the 18 digits, and so meets one of a few lost ranges far too often. |
| **A base from the clock, for each term, translated at the broker's boundary** | Chosen. It needs no detection and no client change. |

The clock base grows by 1 GB/s, which lasts until 2054. After that, or when the clocks trail the ids by a minute, a random skip replaces it.
The first draft added a random skip always. That is worse: a lost range that lies ahead of the clock is one that the next epoch grows into.

A witnessed id raises the base if the clocks are behind it; see [rollback-witnesses.md](rollback-witnesses.md).

Delivery pays one comparison and one addition for a record of the newest epoch, and a binary search for an older one; this was not measured.
The table grows by 16 bytes for each election and is never pruned, because a compacted record of any age may still need its epoch.

## Clients that outlive the restore

These need detection, which the restore generation in the term provides.

- A surviving consumer's membership was in the backup with the same epoch, so it kept its offsets and would skip the new messages below them.
  The first epoch of a generation ends all memberships and sessions. Joins wait for one lease, since directories that were only moved count
  as restored while their members may still be running.
- A client with a lost metadata version would apply deltas to another history, and send to a queue id that now belongs to another topic.
  The controller skips to a version of the new generation, and brokers refuse a queue or topic that is of a newer generation than the request.
  Stamping every topic with the new version was simpler, but would have put every record on the slow check for good.
- The skip waits for every group's report. Its full image would otherwise delete the newer topics of a group that was not restored.
