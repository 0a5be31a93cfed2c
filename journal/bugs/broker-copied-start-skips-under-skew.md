# A copied start at the latest skipped messages in a group with slower clocks

- **Found by** a model that read the code (K11), and reproduced in the simulator.
- **Symptom:** All clocks of one group were 30 s behind, and it had no majority when a consumer started at the latest. It then skipped messages that
  were sent after the start had returned.
- **Cause:** The start was copied as a time of the group that created it.
- **Fix:** Each response has its group's time. If that is over 1 s ahead, the receiver converts the starts to its own time, with the round trip on the side of
  an earlier start. A smaller lead skips nothing, because such a start returns 1.5 s after the first group's answer.
- **Rejected:** Correcting a group that is behind, because an outdated reading would then skip messages.
- **Test:** `PartialSubscriptionCases#startAtLatestCoversAGroupWhoseClocksAreBehind`, for a direct and a relayed copy.
- **Second case:** That fix underestimated the lead if the clocks were corrected since the start. [With subscriptions in the metadata](../subscription-metadata.md#the-start), a group logs the lag of its clocks
  while it has contact, and uses the larger of that and a new measurement. Deletions are ordered by the controller's log, and use no clock.
- **Tests:** `PartialSubscriptionScenarioTest#startAtLatestCoversAGroupWhoseClocksChangeDuringItsIsolation`, `#startAtLatestIsExactInAGroupWithSkewedClocks` and `#startAtATimeSkipsNothingInAnyGroup`.
- **Limit:** A majority of a group's clocks may go wrong and be corrected again within one isolation; see that page.
