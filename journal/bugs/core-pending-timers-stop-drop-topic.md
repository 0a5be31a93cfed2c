# Another topic's pending timers made a `drop` topic refuse sends

- **Found by:** an independent model that tried to break the retention fixes.
- **Symptom:** With 54 MiB of timers on a 256MiB budget, a stalled `drop` topic refused every send, and dropped nothing.
- **Cause:** The [limit on pending messages](broker-pending-timers-fill-disk.md) lowered the quota that refuses, but not the one that drops.
- **Fix:** Both count the pending sizes.
- **Test:** `DropPolicyScenarioTest#pendingTimersOfAnotherTopicDoNotMakeADropTopicRefuse`, seen failing before.
- **Rejected, by reasoning:** counting them in neither lets timers and the backlog together take 99% of the disk.
- **Elsewhere:** The refusal of a successor that cannot drop now counts them too.
- **Cost:** A `drop` topic with the automatic quota keeps less backlog while timers are pending, by a size that can be one measurement old.
