# Retention

## Problem

A log prefix may be deleted only when nothing references it. Index entries are not in log order: a fired timer
or a late commit appends an entry whose record is far behind. The first unacknowledged entry of a queue
therefore does not give the lowest position that the queue needs.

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

# Compaction

## Problem

The log was deleted only up to its oldest live record. One 30-day timer, open half message or dead letter therefore retained
everything after it, until all sends were refused.

## Options

Costs are computed, not measured.

| Question | Option | Result |
|---|---|---|
| Finding live records | Read the old segments and test each record | Rejected: it reads every dead byte, and a record does not say whether its timer has fired or its transaction was decided |
| | A reference count per segment | Rejected: expiry moves one position per queue and never visits entries |
| | Scan the references: 32 bytes per message | Chosen |
| Bounding memory | Collect all references of the prefix | Rejected: 480 MB for 60 million timers, before sorting |
| | Count by region in one scan, and collect what fits in a second | Chosen. The counts also say whether copying is worthwhile |
| Who decides | A replicated command | Rejected: apply would wait for the slowest disk, or diverge when one replica cannot read a record |
| | Each replica | Chosen, at the price of the snapshot cases below |

Scanning transactions, coarse buckets, fine buckets and indexes in that order needs no snapshot of the references, because they move
only in that direction.

## Mistakes

- Snapshots assumed that the retained position is replicated. With local compaction, a follower can copy the log of one leader and
  ask the next for a checkpoint that needs an earlier position. It would have waited forever, or with an unlucky order installed a
  checkpoint whose records it lacks. The sender now compacts on request, and installation compares the retained position.
- The checkpoint file was the last of a snapshot, behind compacted files that may take minutes. It is now the first. The simulator
  (1 seed in 600) then showed a transfer that restarted forever, because a leader that was short of space replaced a compacted file
  every second. Their deletion now waits for the transfer.
- Compaction stops at the older checkpoint, which can be 6% of the budget behind. With sends refused at 90%, offset commits took a
  simulated node past its budget before that range became eligible. Checkpoints are now frequent while space is short.
- I first expired eight times the excess above 70%. Behind a backlog of 47% of the budget, that range held only live records until
  76%, too late to copy them. A larger factor would discard acknowledged messages on every fluctuation, so the range is cubic.
- The timeline's spans had equal widths from the oldest retained message on. One message that is retained for months would have
  made a span wider than the disk. Spans now narrow toward the end of the log.

# Backlog quotas

The index has no cumulative sizes, so the bytes behind a subscription were unknown.

| Option | Result |
|---|---|
| Message count times mean size | Rejected: wrong when sizes change, and the `drop` policy would delete by an estimate |
| A cumulative size in each index entry | Rejected: a quarter more index for all traffic |
| Sparse marks on the leader, and reads up to the first mark | Chosen: exact, and a growing backlog needs no read |

Refusal has to be per message, because a batch mixes topics, so it happens in apply. The leader replicates the list of refused
topics, and apply reads only that.

A fixed default, such as half the budget, fails with two stalled topics, so the default shrinks with the other backlogs. Its first
run on real processes refused a healthy topic: with a budget of 256 MiB, more than the quota of 110 MiB arrived before the consumer's
progress was committed. The default now ignores a young backlog that is being read.

`drop` and `transaction-timeout` keep a topic writable and its keys unblocked through any outage. They are off by default because
each discards acknowledged sends.

# A full disk

ENOSPC in an index, checkpoint or log write stopped the node, and the only reserve was a share of the budget, which an unrelated
file takes as easily as any other space.

| Option | Result |
|---|---|
| Sleep and retry in the I/O thread | Rejected: it blocks the deletions on that thread, and the simulator has one thread |
| Abandon the checkpoint or index write | Rejected: the catalog already lists a journal write when it is submitted |
| Keep the task at the head of an ordered queue, and resume it after shortening a reserve file | Chosen: one mechanism for every writer |

Preallocation must not take all of the reserve, or the log accepts entries whose checkpoint can never be written. It gets half, and
space that returns refills the other half first.
