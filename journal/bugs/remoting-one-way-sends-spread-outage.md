# One-way sends for a stopped group made a healthy group refuse sends

- **Found by:** An independent model that tested producers. [The send windows](remoting-heavy-producer-starves-light-one.md) caused it; no release has it.
- **Symptom:** One producer sent 500 one-way messages of 10 KB a second while a group was down. Another producer had 16 of about 260 sends to the healthy group refused.
- **Cause:** A one-way send never expired while it waited for its window, and that of the stopped group drained 2 MiB in 2.5 s. The waiting sends kept their share of the node's buffers.
- **Fix:** A window is failing if its last send has failed and none has succeeded for 2.5 s. It then drops the one-way sends that are 2.5 s old.
- **Rejected:** Dropping them at that age in any window would lose sends that only wait for a slow group.
- **Test:** `SendSchedulerTest#oneWaySendsFreeTheBudgetOnceTheirWindowStoresNothing` failed before. `#oneWaySendsOutlastASlowWindowAndASingleFailure` guards the other case.
- **Elsewhere:** All other sends of both protocols expire in their window.
- **Cost:** After a short outage, fewer one-way sends are stored. Those of the latest 2.5 s still hold buffer space.
