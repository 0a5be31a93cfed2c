# Listings and counts omitted a shard during its handover

- **Found by:** an independent model that repeated queries during `add-group` and `remove-group`.
- **Symptom:** `transaction list` and `consumer-group describe` succeeded without the moving shard. The tests of the fix showed the same for lag totals and timer counts.
- **Cause:** The client asked each group once. Between the source's handover and the target's activation, neither has the shard.
- **Fix:** The five listing requests end with the metadata version from which the client has selected the groups, and leaders check it as they do for searches. The client repeats the whole query on a newer view.
- **Test:** `MoveListingScenarioTest`, seen failing before.
- **Cost:** While the controller cannot publish a handover, these queries fail after 50 attempts, as searches do. Leaders of release 0.4.0 ignore the version.
- **What failed:** Three of the four tests passed without the fix, because the simulated gap was shorter than a request. They now stall the target's disks at the decision.
- **Rejected:** Comparing the controller's metadata before and after the query, which does not show an unpublished handover.
