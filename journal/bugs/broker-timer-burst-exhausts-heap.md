# A burst of cancelled timers exhausted the heap

- **Found by** an independent model that tested the broker. At 256MiB, 3.07 million timers for one second and 2.9 million cancellations stopped all three nodes, and again after a restart.
- **Cause.** A bucket was loaded whole, with a hash table of its cancellations. That table takes up to 52 bytes for each key, not the
  documented 25. This comes from reading and from the fix's effect; no heap histogram was taken.
- **Fix.** A `BucketWindow` holds the earliest timers that fit into a quarter of `memory-budget`, and turns cancellations into one bit each.
  `LoadedBucket` replays the queue for the next window when fewer timers remain than one command can fire. Commands have the same effect as before,
  so the fix needs no format version and applies to existing logs.
- **Rejected.** A lower limit for one second would start no group that already has the timers. Looking a cancellation up in its
  millisecond would change apply, because a handle's due time only has to name the bucket.
- **Elsewhere.** Overdue buckets use the same windows. Timers from transactions, which the limit for one second omits, are covered too.
- **Test.** `LoadedBucketTest#bucketLargerThanItsMemoryFiresInOrder`. On real processes at 256MiB, 3.3 million timers and 3.2 million
  cancellations stopped no node, and all 99,000 live timers arrived.
  The test fails if a window has no limit.
- **Cost.** Each further window reads the bucket again, and a proposed fire command stalls apply meanwhile. At the default 4GiB, one window holds any accepted second.
  With three nodes at 256MiB and the client on three cores of a busy machine, the last of 3.3 million uncancelled timers was 9.1 s late,
  both before and after the fix; with 97% cancelled, it was 6.4 s late. These are single runs, and do not show the 5 s bound at that budget.
