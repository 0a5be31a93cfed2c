# A group that a 0.2.0 leader had promoted needed the controller at a later failover

- **Found by:** An independent model that tested upgrades.
- **Symptom:** Long after the promotion, a failover during an outage of the controller left the group refusing all clients.
- **Cause:** A regression of [restore-stale-group-acknowledges-lost-sends](restore-stale-group-acknowledges-lost-sends.md). Followers remembered that the metadata needs a
  confirmation, which a leader of release 0.2.0 never logs.
- **Fix:** Such a follower asks the controller itself, while it has a leader.
- **Test:** `RestoreScenarioTest#followersOfFormatVersion2ConfirmTheirMetadataWithoutTheLeader`.
- **Rejected:** Taking a logged send as the confirmation. A 0.2.0 leader serves without one, so its successor would continue to lose sends.
- **Cost:** That request replaces the leader's report at the controller for up to 1 s, which can delay the removal of a queue as long.
