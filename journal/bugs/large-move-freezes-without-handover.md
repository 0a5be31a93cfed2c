# A move of many subscribed queues never fitted into its freeze

- **Found by:** An independent model that tested limits.
- **Reported as:** `limits-large-move-freezes-without-handover`.
- **Symptom:** With 200,000 queues and eight consumer groups, a move froze 18 times in 100 s, paused sends each time, and never handed over.
- **Cause:** A freeze exports an entry for each subscription of each queue, within 800 ms, and nothing bounded their count.
- **Fix:** `HandoverUnits` divides a plan into [small shards](../move-cost.md#smaller-units), which ended the reported case. It now counts a queue once for every eight subscriptions, so that a unit has at most about 32,000 entries.
  A source also stops asking each second about given-up queues while nothing can be released.
- **Tests:** `HandoverUnitsTest`, and `LayoutCostTest#sourceRarelyAsksAboutHistoryThatStaysNeeded`.
- **Cost:** More shards for topics with many consumer groups. After an idle round, history is released up to 30 s later.
- **Open:** A unit has at least four queues of each topic, because a key's topics move together. With tens of thousands of subscriptions, a freeze can still time out.
