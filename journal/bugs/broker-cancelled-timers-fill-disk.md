# Cancelled timers filled the disk

- **Found by** an independent model that tested storage.
- **Symptom:** At 256MiB, all topics got `DISK_FULL` after 2.9 million cancelled 30-minute timers, although none was pending.
- **Cause:** The limit on pending messages counted only live timers. A cancelled one keeps two events until it is due, unless it is over 30 minutes ahead in a coarse bucket.
- **Fix:** Those events count for their topic. The rest of the schedule files, which is history, journal and padding, is divided among the topics by their pending sizes.
  Only that topic's further timers and transactions are refused.
- **Test:** `SendRefusalTest#cancelledTimersLeaveOtherTopicsWritable`, seen failing before.
- **Limit:** That refusal is the documented limit on space that the topic really uses. Purging fine buckets would postpone it, and was not tried.
- **Elsewhere:** [Fired timers](broker-fired-timers-fill-disk.md) had the same effect.
- **Cost:** The journal and padding make a topic reach its limit with fewer live timers.
