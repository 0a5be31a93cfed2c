# A reset subscribed a broadcast group

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** Nothing expired afterward, and sends were refused at the quota.
- **Cause:** The reset and its confirmation created a subscription that nobody advanced.
- **Fix:** Without a subscription, a group of only broadcast members is just told of the reset.
- **Test:** `OffsetSequenceTest#broadcastLocksAndResetsCreateNoSubscription`.
- **Without connected members:** Such a reset is also how a new clustering group gets its start. A heartbeat therefore stores the attribute `broadcast`
  with the group's retry topic, and the reset of a marked group without a subscription is refused
  (`OffsetSequenceTest#resetOfAStoppedBroadcastGroupLeavesNoSubscription`). Deleting the subscription at the next broadcast pull was rejected: it may be
  that of a stopped clustering group.
- **Limit:** A group is unmarked until it has connected to this release, and once 2,048 topics have attributes.
- **Cost:** One metadata change for each broadcast group.
