# A log with holes

## Problem

The log was freed only from its start, so compaction copied every live record before the first dead segment. With tens of millions of pending timers, that is
11 to 14 GB which free nothing, and sends were paced to the copy until they timed out. [compaction.md](compaction.md#a-prefix-of-live-timers) has the first attempts.
The format is in [storage.md](../docs/formats/storage.md#linked-segments).

## Options

Only the first two rows were built. The others are calculated, for `timer-burst`: 11.4 GB of records, beside 33 MB/s of other log.

| Option | Bytes written before the first segment is free | Assessment |
|---|---|---|
| Copy | 11.4 GB, at 45 to 90 MB/s | 2 to 4 minutes, in which the log needs 4 to 8 GB that the budget lacks |
| Hard-link mostly live segments among the compacted files | One record for each segment | Chosen. Checkpoints, snapshots, backups and repair treat a link as any compacted file |
| Keep the segments in the log's directory, with holes in its manifest | The same | The log's start is what replication, snapshots and backups exchange, and all would need lists of ranges |
| Rename the segment once the log has deleted it | The same | The checkpoints that allow the deletion would name a file that does not exist yet |
| Move each body once into files by due time | 11.4 GB, as the timers arrive | Each timer is written twice, even one that is cancelled a second later: 130 MB/s more for each node during the preload, and 8 MB/s in the order pipeline. It needs no scan, and frees whole files. But references are log positions, so a fired timer would need a second kind of address, and a stalled backlog would still be copied |

In a steady order pipeline, timers are a seventh of the log, so no segment is dense, and compaction copies each surviving timer once. That equals the last option's writes.
Links matter where timers or a backlog arrive without other traffic.

## Measurements

An idle 32-core machine, with three nodes on one disk. All `timer-burst` runs have the [corrected limit on timers](bugs/broker-pending-size-lags.md), and stored all 60 million.
The copying run is the same build with links disabled, and ran between the last two.

| `benchmarks/run timer-burst` | Stolen CPU time | Failed sends | Ack p50, ms | Worst window's p99, ms | Latest timer, s | Compacted bytes per record byte |
|---|---|---|---|---|---|---|
| Copy | 0.0% | 800,988 | 7.1 | 29,557 | 2.0 | 5.19 |
| Links | 0.1% | 0 | 5.6 | 33 | 2.0 | 0.04 |
| Links | 7.1%; 21% in the burst | 0 | 21.6 | 5,022 | 8.8 | 0.01 |
| Links | 11.8%; 28% in the burst | 0 | 17.5 | 2,320 | 5.9 | 0.01 |

**The last two runs missed their limits, with 1,036,522 and 195,413 violations.** The kinds were not recorded. Every timer of the burst was handled, the latest after more than the allowed 5 s,
so late timers are the likely kind. In the burst's window, over half of the sends waited more than 10 ms for their write. The host is the likely cause, but the copying run between them lost no CPU time, and these two also had
a newer pacing of bursts than the first. That was not separated.

`DATA_DIRECTORY=/dev/shm DISK_BUDGET=31GiB benchmarks/run order-backlog` ran once, because the disk cannot hold three times 36 GiB. It held 24,316 orders/s for 5 minutes with no failed send and no violation:
p50 4.5 ms, p99 12.4 ms. It missed its limits in 3 of 30 windows, with a p99 of 36, 74 and 186 ms; the last two are attributed to a late generator.

Where the time goes until the first segment is free, on one node in the first two `timer-burst` runs:

| Phase | Copy | Links | Least possible |
|---|---|---|---|
| Count 60 million references | 7 s | 11 s | 1 s, to read 1.9 GB |
| Pass the live prefix | 386 MB every 5 s: about 150 s | 171 links in 6 passes: 8 s, with the copy of the last range | Two checkpoints |

Two later passes took 12 s and 1 s, presumably with and without the compacted timers. Skipping those has no run of its own.

## Wrong guesses

- A pass first linked no more than it could have copied, since the meter counted both names. Passes then shrank as the disk filled, to one segment for two checkpoints, and a simulated group refused sends.
  Shared bytes now count once. The remaining bound of 10% protects the receiver of a snapshot, which gets both.
- Links were assumed to be free, so they paced no send. With entries as large as a segment, verifying the edges read more than a copy, and one send in `BacklogCopyScenarioTest` waited 36 s.
  Segments of few entries are now copied, and a link counts as a quarter of a copy.
- A linked segment first answered only reads of records, as a compacted file does. A move asks for an entry header for each message, and each miss would have verified a whole entry.
- The random seeds' logs are mostly padding, so few of their segments are dense. Three seeds in four therefore link a few segments whatever their density. 116 of 200 seeds made links, and 60 received one in a snapshot.

## What stands in the way

- The scans. One over 60 million timers takes the replica thread's spare time for 10 s, and it was 73 to 89% loaded. Compaction repeats it for the compacted files a tenth of the time, the leader's search for
  early expiry up to half of it, and the meter of pending sizes a fifth. Live bytes for each segment, kept as timers are scheduled and fired, would replace the first two, but a cancellation does not know its timer's size.
- After a restart, no bucket has an upper bound on its positions, so none is skipped until it is split or drained.
- A linked segment cannot be recycled, so its replacement is filled with zeros: 0.6 bytes for each record byte in `timer-burst`, against 0.2.
- Up to a ninth of a linked segment stays dead below 87% of the capacity. A copy also verified each record, which now waits for the scrub or a read.
