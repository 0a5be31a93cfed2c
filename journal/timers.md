# Timers

## Problem

60 million timers are pending, 3 million fall due in one second, and most timers are cancelled because most orders are paid.
At 32 bytes each, the references alone are 1.9 GB, too much to keep in memory or to write with each checkpoint. The formats
are in [docs/formats/queue-files.md](../docs/formats/queue-files.md). The alternatives below were compared on paper, and
only the chosen ones were built.

## Decisions

**A bucket's queue is its history.** Schedule, cancel and fire events are appended in log order, through the same code as
the queue indexes. A bucket in memory is only a replay of that history, so it can be evicted at any time, and a checkpoint
holds 46 bytes per bucket.

**Cancellation is an append that reads nothing.**

| Option | Why not |
|---|---|
| A set of cancelled positions | It grows with the pending timers, and so does every checkpoint |
| Marking the timer's entry on disk | A random read and write per cancellation, to blocks that checkpoints reference |
| Answering `already_fired` whenever the due time has passed | Wrong for a retry of a successful cancellation, and for a timer whose transaction is open or rolled back |
| Loading the bucket during apply to learn the outcome | One late cancellation would stall all sends while 3 million entries load |

If firing has not reached the due time, the answer is `cancelled` at once. Otherwise the node that has the request scans the
bucket's history outside apply, one scan for all waiting requests.

**There is no fired-through mark, and so no separate overdue queue.** A mark would make every timer below it overdue, and
after a corrected forward clock step those timers would fire early. An overdue timer instead makes its own bucket pending
again. A fire command is only a time and a count, which also makes it safe to repeat after a failover.

**One FIFO per millisecond replaces sorting.** Events arrive in log order, so 1,000 FIFOs give due-time order and then log
order in constant time per timer.

**Two bucket widths suffice.** The queue store handles tens of thousands of queues, so an hour of one-second buckets and a
year of 1,000-second buckets (31,623) both fit. A 30-minute order timeout is written once and never moved.

**Firing is paced by time, not by round trips.** The leader proposes at most every 5 ms, for 1 million timers a second, rising
to 3 million when the first timer is 3 s late. Up to 8 commands are in flight, so a slow commit does not lower the rate.

## Measurements

All are single runs on a 32-core AMD EPYC virtual machine that was **busy** with other builds and load tests.

`ScheduleMeasurement DIRECTORY TIMERS BUDGET_MIB DELAY_MINUTES` (storage test sources) drives the schedule queues alone. One
timer in 20 is due in the first second, and the rest at random over 30 minutes. Load average was about 15, and the page
cache was warm.

| | 60 million, 128 MiB, fine buckets | 10 million, 128 MiB, one day ahead |
|---|---|---|
| Scheduling | 1,610,000/s | 2,670,000/s |
| Heap afterwards (ZGC) | 88 MiB | 46 MiB |
| Disk | 2,085 MiB | 477 MiB |
| Recovery | 180 ms | 138 ms |
| Unpaced split | none | 6.9 s |
| Loading the first second | 3 million in 376 ms, heap 150 MiB | 500,000 in 75 ms |
| Firing it into 30,000 indexes | 1.04 s | 0.47 s |
| One command of 10,000, p50 / max | 2.8 / 30 ms | 7.7 / 30 ms |

Before the two changes in [queue-index.md](queue-index.md), and with half the budget, the first column scheduled 319,000/s
and fired in 1.58 s.

A throwaway client program then used one group of three processes with default memory: 128-byte timers for 1,000 queues, four
ordered consumers, one synchronous sender of live messages, and 1% of the timers cancelled. Load average was 40 to 120, so
these runs show correctness, and say little about latency.

| Run | Lateness at the consumer, p50 / max | Live send, p50 / p99 |
|---|---|---|
| 100,000 due over 10 s | 6 / 22 ms | 2.2 / 5.5 ms |
| 3 million due in one second | 1.9 / 3.8 s | 4.1 / 235 ms |
| The same | 2.6 / 3.5 s | 8.4 / 589 ms |
| The same | 1.4 / 2.9 s | 6.9 / 115 ms |
| The same, leader killed after 0.8 s | 2.6 / **5.7 s** | 8.2 / 282 ms |

No timer was early, missing, duplicated, or delivered after its cancellation. Peak resident memory was at most 1.9 GiB per node.
After a burst, 60,000 cancellations got the right outcomes in 3.4 to 4.3 s.

Two results miss their targets: live p99 during a burst, and the 5 s bound with a failover inside the burst. How much of that
is due to the overloaded machine is unknown. The full workload, with 60 million bodies in the log and an evicted page cache,
was run later: see [timer-bodies.md](timer-bodies.md), which also replaces the pacing of firing.

## Wrong guesses

The prefetch lead time first assumed 75,000 bodies a second, which fits a burst whose bodies are dense in the log. The commit
log's own measurement of scattered records was 18,000 to 46,000 a second on four threads, so a bucket of 125,000 would have got
under 5 s for more than 10 s of reading. The lead now assumes 5,000 a second, up to 50 s.

## Tests

`ScheduleCrashTest` compares firing order and cancellation outcomes with a model, under crashes and clock steps. These defects
were injected one at a time:

| Defect | Seeds that fail, of 20 | Cases of `ScheduleStoreTest` that fail |
|---|---|---|
| A fired range excludes its last timer | 20 | 2 |
| Timers fire 1 ms early | 6 | 0 |
| Events bypass a coarse bucket during its split | 0 | 1 |
