# A copied start at the latest skipped messages in a group with slower clocks

- **Found by** a model that read the code (K11), and reproduced in the simulator.
- **Symptom:** All clocks of one group were 30 s behind, and it had no majority when a consumer started at the latest. It then skipped messages that
  were sent after the start had returned.
- **Cause:** The start was copied as a time of the group that created it.
- **Fix:** Each response has its group's time. If that is over 1 s ahead, the receiver converts the starts to its own time, with the round trip on the side of
  an earlier start. A smaller lead skips nothing, because such a start returns 1.5 s after the first group's answer.
- **Rejected:** Correcting a group that is behind, because an outdated reading would then skip messages.
- **Test:** `PartialSubscriptionScenarioTest#startAtLatestCoversAGroupWhoseClocksAreBehind`, for a direct and a relayed copy.
- **Limit, by reading:** The lead is underestimated if the clocks were corrected since the start, or if a follower answers that has applied nothing new
  since its restart. Uses and deletions are still ordered by the groups' own times. None of that was run. The promises allow one wrong clock in a group, which moves its
  timestamps only [after an outage of all its nodes](broker-slow-clock-expires-new-data.md).
- **Cost:** Eight bytes in each response. A provisional start in the faster group can deliver messages from as long before it as the skew.
