# A timer burst deleted another topic's backlog far below its quota

- **Found by** an independent model that tested storage.
- **Symptom:** When timers of 45% of the capacity fired, a `drop` topic at a quarter of its quota lost 98% of its backlog. See also [the refusals](broker-timer-burst-refuses-other-topics.md).
- **Cause:** [An earlier fix](core-pending-timers-stop-drop-topic.md) made drops depend on the pending sizes. A fired timer counted both as pending and as backlog,
  until its bucket was drained and measured again.
- **Fix:** The measurement omits due timers, and what has become visible since is subtracted. Pending messages no longer delete anything by themselves: as
  [on small disks](broker-drop-topic-refused-on-small-disks.md), only the topic's own new messages displace old ones.
- **Elsewhere, without tests:** A pass that read a bucket twice, after a split or purge, is discarded. Cancellations were noticed only after 100 times a pass's duration,
  so passes are frequent while a `drop` topic is near its quota.
- **Test:** `TopicLimitsTest#firingTimersDropNothingFromAnotherTopic`, seen failing before.
- **Cost:** In that state, the leader spends up to a fifth of the time reading timers, as it does during a refusal.
