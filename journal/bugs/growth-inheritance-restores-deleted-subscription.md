# A move brought back a deleted subscription

- **Found by** a model that read the code (U6), and reproduced in a test of two brokers.
- **Symptom:** A subscription that was deleted while its topic moved existed again in the target group, from which the others copy it.
- **Cause:** An inheritance carried only names. The target recorded each as used after any deletion that it knew, or as of unknown age, which survives
  a deletion in another group.
- **Fix:** The response has each subscription's last use. From format version 3, the target skips one that it has seen deleted since, and records that use.
- **Rejected:** Asking only the leader leaves the race with a deletion. Skipping every known deletion would skip a subscription that was created again.
- **Test:** `SubscriptionHandoverTest`.
- **Cost:** Eight bytes for each inherited subscription.
