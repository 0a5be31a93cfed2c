# Planning a reset failed during a move

- **Found by:** an independent model that tested history and moves, as one admin call that failed with "split or moved after metadata version".
- **Symptom:** A plan that a handover overtook failed with "has no subscription to topic". By the code, the search for a time's offset could fail with the reported message too.
- **Cause:** Planning was repeated only if it had succeeded in an outdated layout. A group without the topic's queues counted as one without the subscription.
- **Fix:** Planning, and the check before a reset, are repeated in a newer layout. A subscription is missing only if every queue is described without it.
- **Test:** `ResetPlanScenarioTest`. Without the fix, its move failed with the first message.
