# Checking every message at full rate

## Problem

A five-minute `flash-sale` run at 300,000 messages/s has 90 million sends and 360 million deliveries.
At even 32 bytes an event, its history is 14 GB. The checker must give no false alarm although sends
have unknown outcomes, consumers legally receive duplicates, and 50 producers race on hot SKU keys.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Record the history and check it afterwards | Competes with the brokers for the disk, and shows nothing during the run |
| A sequence number per key in each body | Concurrent senders of one key have no order. Numbering them needs a lock held across the send, which removes the contention that the workload is meant to have |
| A sequence number per producer and key | Misses acknowledged-before-sent order across producers, which is how `OrderPaid` follows `OrderCreated` |
| Counts and a hash of the sent and received sets | Cannot allow for unknown outcomes, or name the message |
| **One record per unfinished message, under its key's lock** | Chosen |

## Design

- **Order without clocks.** A message gets its id under its key's lock before the client call. When the
  call returns, it stores the key's latest id; exactly the higher ids were sent after it. The observed
  interval contains the real one, so the checker can miss an order but never invent one.
- **Being overtaken is not yet a violation.** The earlier message may still be refused or rolled back.
  It is marked, and becomes `REORDERED` if it arrives or `SKIPPED` if it was required and never does.
- **Send order is checked once**, at the first delivery to any group. That fixes an index within the
  key, and the other groups compare one number.
- **A duplicate and a redelivery differ by offset.** Once a message is freed, only the set of seen
  offsets remains: a watermark per queue. A freed message at an unseen offset was stored twice.
- **Replays** (1, 2, 3, 2, 4 is a skip) need each freed message's successor. A fixed ring of 8 bytes a
  message holds it, or the reason why the message is prohibited.

Cases that would have raised false alarms:

- A check can learn of a ledger commit, and a consumer can receive the message, before the committing
  thread wakes. Hence the `COMMITTING` state, which is judged when the ledger's result is known.
- A timer in an unreported transaction can be due before the broker knows of the commit. The answer to
  a check may be lost, so its 5 s count from the first delivery of any message of that transaction.
- An unknown send is ordered before its own producer's later sends, but not another producer's.
- A fixed drain time reports an overloaded consumer's backlog as lost. The timeout therefore restarts
  with every delivery.

P2 holds an order's events behind its unreported transaction until the check, 3 s later. That is 2% of
all `flash-sale` messages, so no correct broker could have a p99 delivery of 50 ms if they counted.
They are reported with the unreported transactions.

## Cost of the generator

Single runs on the 32-core machine, pinned to 20 cores, with ZGC, **while other builds and tests kept its
load average at 14 to 19**. They used a throwaway in-process driver whose four threads acknowledged and
delivered every millisecond, with no client, handler sleep or unreported transaction.

| Workload offered | Heap | Result |
|---|---|---|
| `flash-sale`, 300,000/s | Default, growing | 24,000 to 368,000/s in the sampled seconds; fell 13 s behind |
| Same | 4 GiB, pre-touched | Held the rate on 12 to 16 cores; 163 allocation stalls, schedule delay p99 90 ms |
| Same, with the profiler | 8 GiB, pre-touched | Held the rate; no stall, schedule delay p99 5.6 ms, but acknowledgement p99 40 ms |
| `plain`, 128 B, 1,500,000/s | All three | 400,000 to 1,350,000/s in the sampled seconds; fell behind |

The expected bottleneck was the checker's locks. In the 8 GiB `flash-sale` profile the checker took about
12% of the CPU time. Half went to the virtual thread scheduler: starting threads, and waking, spinning
and parking its workers. The first run's collapse had no allocation stall and used few cores; it went
away with a pre-touched heap, which points to first-touch page faults.

In the overloaded `plain` run, collecting the backlog of in-flight sends took 36%, and the driver's four
threads were nearly saturated, so it is a lower bound for the generator. The binary search for a Zipf key
took an eighth of the pacers' time and was replaced by an alias table; that gain has not been measured.

With the real client and cluster at 29,200/s (load average 80 to 116, so latencies meant nothing), the
clients' event loops took 39% of the generator's CPU time, virtual threads 40% and the pacer 2%. The
checker's methods took about 9%.

Not tried: releasing callers in batches or limiting the scheduler's parallelism, to save wake-ups; an
array indexed by id instead of the map of unfinished messages; checking a body without copying it.

## The bound after an outage

The checker first excused any lateness of a timer whose 5 s overlapped an outage, so a recovery of 35 s passed. Now an outage without a
majority restarts the 5 s at its end, and so does each further one that begins before they have passed. An offline consumer group still has no
bound, since it may have a backlog of any size. The simulator needed no exception for its time skips, because its outages end only after the
cluster has recovered: seeds 1 to 150, and 3000 to 3149 with `--growth`, pass with the stricter rule.
