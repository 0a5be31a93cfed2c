# Retention

## Problem

A log prefix may be deleted only when nothing references it. Index entries are not in log order: a fired timer
or a late commit appends an entry whose record is far behind. The first unacknowledged entry of a queue
therefore does not give the lowest position that the queue needs. [compaction.md](compaction.md) covers a prefix
that a few live records retain.

## Options

Sizes are computed, not measured.

| Option | Cost | Result |
|---|---|---|
| Periodic marks that hold every queue's end offset | 240 KB per mark at 30,000 queues, in every checkpoint | Rejected |
| Lowest position per index block | About 100 MB for a billion retained messages | Rejected |
| A *visible position* in each index entry, and one group-wide timeline from visible position to lowest record position and time | 8 bytes per entry; at most 4,096 spans, 96 KiB | Chosen |

The visible position is the position of the command that published the message, so it never decreases
within a queue. Expiry is one such position per queue, run-length encoded in the command.

## Mistakes

- The first design had one expired position for the whole group. One dead letter in a topic without a
  subscription would have kept every other topic's acknowledged messages too. It is per queue.
- An empty queue has to advance with the others. Otherwise its next message retains the log from the
  queue's creation.
- The age cutoff was the start of the first span that is too young, even when that was the first span of all.
  It expired nothing but wrote a command, which the test that checks write nothing to the log caught.
- The index journal was sized from the memory budget alone. In a test with ten budgets of traffic it grew until
  the log kept 0.6 of 8 MiB. The index and timer budgets are now also bounded by the disk budget.
