# A reset subscribed a broadcast group

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** Nothing expired afterward, and sends were refused at the quota.
- **Cause:** The reset and its confirmation created a subscription that nobody advanced.
- **Fix:** Without a subscription, a group of only broadcast members is just told of the reset.
- **Test:** `OffsetSequenceTest#broadcastLocksAndResetsCreateNoSubscription`.
- **Elsewhere:** Open: a reset of a group without connected members still subscribes it, because that is also how a new clustering group gets its
  start.
- **Cost:** None known.
- **Test of the open case:** `OffsetSequenceTest#resetOfAStoppedBroadcastGroupLeavesNoSubscription` is expected to fail.
