# Firing a burst beside live traffic

## Problem

In `timer-burst`, the worst window's acknowledgement p99 was 4,104, 374 and 27 ms in three runs of 416b3305, against a limit of 40 ms. Their latest timers were 2.2, 2.5 and 1.9 s late.
The summary blamed the replica thread and the device. [short-burst.yaml](../experiments/stall-timeline/README.md) has the same 3 million timers among 6 million, and shows the stall in a minute, without compaction.

## Where the time went

The stall was in the `admission` stage, and began 3 s after the burst. Admission stops sends once firing has been behind for 3 s. It counted from the *start* of the burst, and 3 million timers take 3 s at the
normal rate of a million a second. So the slightest delay stopped all sends until the burst's end, although no timer was more than 2.5 s late. A burst of 3.5 s, less the 3 s and the window's 150 ms, gives the second run's 374 ms.

Firing was slower than a million a second because of the followers, which also deliver. These are samples of a replica thread in the first 4 s of a burst, on 8 cores of a **busy** machine. They are a diagnosis, and no measure of the gain.

| Samples | Leader, before | Follower, before | Follower, after the prefetch |
|---|---|---|---|
| Timers fired in that time, about | 2.3 million | 2.3 million | 3 million |
| Finding and copying bodies | 0 | 560 | 358 in the prefetch, and 35 |
| The rest of firing | 178 | 265 | 322 |
| Everything else | 400 | 212 | 276 |

Bodies are in log order, and fire by millisecond, so each is a chain of cache misses: a hash table of 3 million entries, the page, its buffer and the record.
A follower that had fallen behind then applied every waiting command in one poll, because the slice counts bytes and a fire command has 20. It acknowledged no entry for up to 197 ms, which slowed the leader's window in turn.

The roofline is about 0.15 µs a timer: 0.06 for the index entry, and three overlapped misses. That is 15% of a follower's thread at a million a second. The profile still shows about 0.5 µs.

## Changes

| Change | Cost |
|---|---|
| 1. Admission uses the first timer's lateness, if that is less than the time since firing fell behind | Under a sustained overload by timers, sends are held later: at 3 s of lateness |
| 2. Firing loads the queues and bodies of 128 timers in short loops, so that their misses overlap. It skips queues without a stream | A second lookup of each body, from the processor's cache |
| 3. A poll starts no further fire command after 4,096 timers | It removes the back pressure of slow followers, so it needs 4 |
| 4. The minimum rate is a quarter while followers are 20 ms behind | Their timers are up to 3 s late instead of 2 s |
| 5. The rate is what the due timers need to be at most 3 s late, and the window allows that rate for commits of 32 ms | Up to 32 ms of firing waits in the log ahead of a send, instead of 12 |

Before 5, the rate and the window rose with lateness alone. With slow commits, the window allowed too little in the first 2 s. The rate then rose to 1.6 million a second for a remainder that would have been on time, and overloaded the followers.

## Measurements

`short-burst.yaml` with a flight recording, alternating, on an idle 32-core AMD EPYC virtual machine. No send failed, and there was no violation. Changes 1 to 4 were measured together.

| Figure | 5a34a40c | With 1 to 4 |
|---|---|---|
| Worst window's acknowledgement p99, ms | 501, 232, 24.8 | **89.5**, 14.7, 15.5 |
| Delivery p99, ms | 453, 221, 117 | 61, 39, 68 |
| Latest timer, s | 3.2, 2.7, 2.1 | 2.2, 1.9, 1.9 |
| `admission` stage p99, ms | 500, 250, 0.1 | 7.5, 0.1, 0.1 |
| `replication` stage p99, ms | 20, 20, 15 | 7.5, 7.5, 7.5 |
| Log sync p99, ms | 5, 7.5, 2 | 10, 2, 1.5 |

The first run with the changes had slow log syncs, as in [a slow period of the disk](disk-stalls.md), and led to change 5. **Change 5 has deterministic tests, but no measurement**, and the full `timer-burst` was not run with these changes.

## Wrong guesses and other options

- The first guess was that a disk above 87% empties the staging file, so that 3 million bodies come from the log. That would make the timers late, and they were not: their second is loaded about 30 s ahead.
  It remains true for a burst that is due later than that. Keeping its pages would need their relocation to the start of the file, which was not built.
- The prefetch gained about a third, not the factor of three that overlapping should give. Loads through a `ByteBuffer`, one cache line of all records at a time, changed little. The suspect is the TLB, since the pages are not in huge pages.
- Pages by ranges of milliseconds would make the reads nearly sequential. That needs 100 open pages for a dense second, and was not built.
- The run with 4,104 ms is not explained by the above. Its disk was nearly full, and admission also holds sends during a copy by compaction; that is by reading.

## What stands in the way

A group accepts 4 million timers for *each* of several consecutive seconds, but fires at most 3 million a second, and followers deliver fewer. Nothing bounds the sum, so a long enough series must be over 5 s late. The only run of this, on a busy machine, was void.
