# A restart expired a message that had waited for a transaction

- **Found by:** an independent model that tried to break the retention fixes.
- **Symptom:** After a split, a commit and a rolling restart, consumers got `created, shipped` without `paid`.
- **Cause:** `SealedHoldMonitor` kept the release time in memory, and a restarted node that saw no held key applied the limits at once.
- **Fix:** The release counts from the node's first answer without held keys, whether or not it has seen any.
- **Test:** `DropPolicyScenarioTest#restartAfterTheDecisionExpiresNoReleasedMessage`, seen failing before.
- **Elsewhere:** `RecentRedeliveries` is in memory too. A replay sets it again, unless a checkpoint falls within its 30 s and the restarted node is elected.
- **Cost:** While a topic has sealed queues, a restart delays the expiry of its successors' unacknowledged messages by up to the retention. Every seal stops their drops for 30 s.
