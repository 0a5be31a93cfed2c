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

## Measurements

One run each of `flash-sale` at 35,000 messages/s for 60 s, on three processes with `disk-budget` 2 GiB and `memory-budget` 1 GiB. The
machine was busy (load average 65 to 70 on 32 cores), so the latencies show only that nothing is badly wrong. No send failed and no
promise was broken.

| 30-day timers sent first | Passes on node 0 | Its peak disk use | Send p99, worst 10 s | Latest timer |
|---|---|---|---|---|
| None | None | 1,536 MiB | 21 ms | 67 ms |
| 3 million | 4, of 1.3 to 3.5 s | 1,842 MiB | 339 ms; 29 ms in the other windows | 66 ms |

The timers were contiguous, and the memory limit was a million references, so the first two passes freed nothing. Disk use reached
the 90% at which clients must retry, which probably explains the slow window. A pass reads one index batch at a time; reading several
would shorten it.

## Mistakes

- Snapshots assumed that the retained position is replicated. With local compaction, a follower can copy the log of one leader and
  ask the next for a checkpoint that needs an earlier position. It would have waited forever, or with an unlucky order installed a
  checkpoint whose records it lacks. The sender now compacts on request, and installation compares the retained position.
- The checkpoint file was the last of a snapshot, behind compacted files that may take minutes. It is now the first. The simulator
  (1 seed in 600) then showed a transfer that restarted forever, because a leader that was short of space replaced a compacted file
  every second. Their deletion now waits for the transfer.
- The receiver of a slow snapshot can neither delete nor compact its log, and exceeded its budget. It now pauses replication. Always
  pausing could starve a rebuild under heavy traffic, so the attempt after a paused one prefers the rebuild to the budget.
  That was half of it: after the installation, the remaining log arrived before any of it was compacted. Catch-up now pauses too.
- Compaction stops at the older checkpoint, which can be 6% of the budget behind. With sends refused at 90%, offset commits took a
  simulated node past its budget before that range became eligible. Checkpoints are now frequent while space is short.
- I first expired eight times the excess above 70%. Behind a backlog of 47% of the budget, that range held only live records until
  76%, too late to copy them. A larger factor would discard acknowledged messages on every fluctuation, so the range is cubic.
- The timeline's spans had equal widths from the oldest retained message on. One message that is retained for months would have
  made a span wider than the disk. Spans now narrow toward the end of the log.

## A follower that compacts late

`CompactionTest` failed once on a busy machine: a node held 257.4 of 256 MiB. The leader admits sends by its own disk use, and a
follower that was not lagging never paused, so one that compacted a fraction of a second after the leader could overshoot. A
simulated follower with a delayed background executor exceeds the budget too. Followers now pause at 92%.

That pause ended after 3 s, so a slower follower still exceeded the budget. It now continues while the follower is releasing space and the
group commits without it. If commits depend on it, availability still wins after 3 s.

## Slow passes under pressure

Copying 120 MB took 9.2 s in 19 passes, although a pass took about 0.1 s. Each waited for two checkpoints, which were at least 250 ms
apart. That minimum is now 25 ms while space is short and a checkpoint would free some. The run was not repeated.

## A prefix of live timers

Beside [44 million pending timers](replica-ceiling.md#44-million-pending-timers), sends stalled from 140 s on. The copy of 14 GB started too late, and ran at 45 MB/s.

| Option | Result |
|---|---|
| Keep dense segments in place, as links among the compacted files | [Built later](log-holes.md). It copies nothing, but changes recycling, repair, snapshots and the format |
| More references in a pass | Not built; at most twice as many fit its memory |
| Reuse the first pass's counts, which never rise | Kept. A pass of 654 MB takes 6 to 7 s; the first, which counts, 14 s |
| Add the log's growth during the copy to the share that starts and paces it | Kept. It assumes 200,000 timers a second; 300,000 were measured |

Single runs on an idle 32-core machine, with both changes. The earlier start has no figure of its own.

| Run | Before | After |
|---|---|---|
| `DATA_DIRECTORY=/dev/shm DISK_BUDGET=31GiB benchmarks/run order-backlog`, for 180 and 175 s | 1.3 million failed sends | None, and no violation. 170,100/s with a p50 of 5.1 ms and a p99 of 12.2 ms. The prefix was copied in 160 s |
| `DISK_BUDGET=20GiB benchmarks/run timer-burst`, on a disk | Sends began to wait at 45 s of 50. The worst window's p99 was 192 ms, and that of the burst's window 40 ms | **Sends waited from 18 s on, 770,000 failed, and the checker reported 11 violations**, whose kinds were not recorded |

The first run still missed its limits in two of 18 windows, with a p99 of 28 and 74 ms, which the summary attributes to the client and the generator. It needs 80 GiB, so it has not run on a disk.

The second is the cost. That budget leaves about 3 GB for sends during a copy of 11 GB, so they are paced with either start. The earlier copy reaches that point sooner, probably because its files and the recycled segments take space.
A tenth of that size, on a busy machine with disks of 40 MiB/s, also stalled; its 177,017 violations were all late timers of the burst, and P1 to P3 held.
The cases with 60 million timers had depended on ending first. With 40 GiB, `timer-burst` [is within its limits](runs-0.4.md#other-cases), but that hides the bug, so they keep their 20 GiB.
