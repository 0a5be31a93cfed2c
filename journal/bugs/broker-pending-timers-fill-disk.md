# Pending timers of one topic filled the disk

- **Found by** a model that listed the documented limits.
- **Symptom:** All topics got `DISK_FULL`.
- **Cause:** Pending timers and half messages counted toward no quota, and their size by topic was not tracked.
- **Fix:** The leader sums them by topic (`PendingSizeMeter`), and replicates a violation that refuses only further such messages. Their size also
  reduces the automatic backlog quotas, except where it would make the `drop` policy delete messages. It needs format version 3.
- **Elsewhere:** Messages that wait behind an open transaction had the same fault, and count too.
- **Rejected:** A replicated counter for each topic, because a cancellation knows neither the size nor the topic of its timer. Counting timers toward an
  explicit quota would have refused topics that work today.
- **Test:** `SendRefusalTest#pendingTimersOfOneTopicLeaveOtherTopicsWritable`, `#halfMessagesOfOneTopicLeaveOtherTopicsWritable` and
  `#timersAreRefusedUnderANewLeaderUntilTheEarlierOnesAreCancelled`.
- **Cost:** One topic's timers stop at 53% of the capacity ([now 67%](broker-pending-size-lags.md)) instead of 90%, unless its `--backlog-quota` is higher. A leader that retains over 40% of the capacity reads all schedule events
  after its election and after each 1/64 of the capacity in unpublished log. While timers exceed that size, it reads them for 1% of the time, or 20% during
  a refusal. It was not measured.
