# Simulating splits and moves

## Problem

Simulated handlers took no time, so no run could show two overlapping calls of a key. Random faults rarely hit the few milliseconds of a handover, and backups were
taken only of a settled cluster.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a call takes time | Three of ten workers run on a real thread, which the kernel's thread waits for | Running the kernel inside the call: calls would have to end in the reverse order of their starts. Virtual threads: the client probes them for starvation in real time |
| Which overlap is allowed | One whose earlier call has lost its lease, or its process | Any during a fault: that is most of a run |
| When a delivery counts for the order | At the call's start | At its end: a call that outlasts its lease would look like a reorder |
| For how long calls are slow | During the faults | Until the sending stops: the backlog filled the disk, and the run never recovered |
| Faults at a move's steps | After 30% of the requests for a freeze or a decision, on the leader of the source, the target or the controller | |
| A move for the backup | A rebalance after skewed sends, whose backlog each restored history must deliver under its ids | `remove-group`: the group would be shut down between the histories |

## Sealed data

A growth seed with an upgrade first seals the queues of its own topic up to three times (`SealedWorkload`). One subscription runs throughout, and one returns after up to 40 s.
It checks losses, the order of plain and transactional messages, and rollbacks. Its seals come only from splits, since the moves of 0.3.0 need that release's controller.

It found that `storage verify` reported a running merge's staged entries as duplicates, in 4 of 60 seeds. It now skips them in that check.

After that fix, 39 of 40 further seeds with an upgrade passed. In seed 614, on a draft of the commit that added the workload, the audit's index read of a restarted node failed with
"positions were removed from the log during a read". **That is open.** It may be a read of old entries' records for a split child that raced with the log's deletion; whether a consumer would notice is not known.

Sealing the main workload's topics failed 4 of 4 seeds at once, with overlaps and with different orders in two consumer groups. They were not traced. The presumed cause is
that a timer which fires in a sealed queue has no order until the merge. That checker also requires a message to keep its offset, which a merge does not.

## Speed

A growth seed takes about 5 s of CPU time. In a profile of 50 seeds, no method had 4%: polling the replicas took 53%, their I/O 17%, and the audit of their states 10%.
Fewer polls would change what is tested, so 10,000 seeds need about 14 core-hours.

## Sweeps

| Finding | Frequency |
|---|---|
| [A split dead-letter queue never expired](bugs/growth-split-dead-letters-never-expire.md) | 1 of 25 seeds |
| [A target's memory ledger differed between replicas](bugs/growth-import-memory-differs.md) | 1 of 50 |
| [A snapshot transfer from a full disk never finished](bugs/raft-snapshot-starves-on-full-disk.md) | 2 of 300 |
| [A fired timer was reported as cancelled](bugs/growth-fired-timer-reported-cancelled.md) | Once |
| [A start at a move's target created no subscription](bugs/growth-start-at-move-target-skips.md) | 1 of 200 |
| [Repeated moves multiplied the stored calls](bugs/growth-moves-multiply-stored-calls.md) | 1 of 200 |
| [A corrupt record of an old timer stopped apply](bugs/growth-old-timer-corrupt-record-stalls-apply.md) | 1 of 150 with an upgrade |
| [Snapshots looped on a full disk](bugs/storage-snapshots-loop-on-a-full-disk.md) | 1 of 250 |
| [Two cuts of one queue broke co-location](bugs/growth-two-cuts-break-colocation.md) | 2 of 500 |
| [A late attempt rolled back a shared half message](bugs/grpc-late-attempt-rolls-back-shared-transaction.md) | 1 of 500 |
| The overlap check was wrong. A consumer abandons a call of 5 s whose message an operator has made a dead letter, as documented, and the simulated call ignores the interrupt. Exactly such calls are now exempt | 1 of 500: seed 100318 at 416b3305 |
| The check of the controller's size was wrong: it expected the members that were listed at the start, in the middle of a change. It now expects the size for the final groups | Seed 100854 at 416b3305 |
| A repeated decision of a moved transaction got `TRANSACTION_NOT_FOUND` just after its target's removal. That is a [limit](shard-moves.md#limits), and is now allowed after a removal if the decision had been reported before | Seed 112 |

With a client that ignores key leases, the overlap check failed 1 of 12 seeds.

The last sweep, from seed 10,000, passed 324 of 324 growth seeds. It had every fix above but that of the stored calls. The one before it passed 191 of 193.
The goal of 10,000 seeds is not reached.
