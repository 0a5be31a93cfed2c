# A message that waited for a sealed queue's transaction expired

- **Found by:** an independent model that tested the core on several broker groups.
- **Symptom:** After a split, a consumer got `created, shipped`. `paid` had expired while it waited for the transaction of `created`, with the `drop` policy or without a subscription.
- **Cause:** In a successor, the message is visible at once, and only clients defer it. `ExpiryScan` knew nothing of the predecessor's held keys.
- **Fix:** `SealedHoldMonitor` asks the predecessors' groups until they hold no key. Until then, successors expire only acknowledged messages. The age limit counts from the release,
  and the size limits apply 30 s after it.
- **Test:** Three tests of `DropPolicyScenarioTest`, all seen failing before.
- **Elsewhere:** A key that waits for a failing or slow consumer is ordinary backlog, which the `drop` policy may delete.
- **Failed attempt:** the first version delayed the limits only if the node had seen held keys, so [a restart undid it](core-restart-expires-released-message.md).
- **Rejected, by reasoning:** waiting until the sealed queues are removed would stop dropping for the whole retention, or for a year with pending timers.
- **Cost:** One transaction stops the dropping of all successors of its topic, whose sends are refused at 1.25 times the automatic quota. Each node sends up to ten requests a second meanwhile.
