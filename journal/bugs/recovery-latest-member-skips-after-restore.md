# A running member skipped messages after a restore

- **Found by:** an independent model that tested recovery.
- **Symptom:** Its subscription was newer than the backup. It skipped 422 of 572 messages that the restored cluster had acknowledged.
- **Cause:** Every join asked for the latest, so the restored group created the subscription at the time of that join.
- **Fix:** A join carries the time since the consumer's start, and the leader creates a missing subscription that long ago.
- **Test:** `LateStartTest.missingSubscriptionIsCreatedAtTheStartOfItsMember` and `PartialStartTest.lateJoinNamesTheTimeSinceTheStart`.
- **Elsewhere:** It also covers a promotion whose survivor lacks the subscription, by reading. A start never precedes a recorded deletion.
- **Attempts and cost:** The join's transit time moves the start later. That matters only for messages that were sent within that time after
  the original start.
