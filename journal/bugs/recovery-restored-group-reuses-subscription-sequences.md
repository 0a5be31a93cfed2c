# A leader could miss the subscriptions of a restored group

- **Found by:** A model that reviewed the code, by reading; see [review-third.md](../review-third.md).
- **Symptom:** A request for the changes after a sequence of the lost history returned none. It was shown at the broker fixture, and not on real
  processes.
- **Cause:** A restored group used its sequences again, and only an outage that the other leader noticed made it start over.
- **Fix:** From format version 3, a restore numbers all histories above the first record id of the new epoch.
- **Test:** `SubscriptionRegistryTest#cursorFromALostHistoryMissesNoSubscriptionAfterARestore`.
- **Elsewhere:** Membership ids already did this.
