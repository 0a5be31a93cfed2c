# A timer waited for the whole prefetched backlog

- **Found by:** an independent model that tested the native client.
- **Symptom:** A timer of an idle queue was 21 s late behind another topic's backlog.
- **Cause:** Ready tasks ran in arrival order.
- **Fix:** Behind over 100 ms of work, `TaskScheduler` alternates between timers, queues with few tasks, and the backlog.
- **Test:** `BacklogFairnessTest.timerAndMessageOfAnIdleQueuePassThePrefetchedBacklog`.
- **Elsewhere:** Batches are filled in the same order.
- **Attempts and cost:** Strict priority was rejected, because a burst of timers would then starve live traffic.
