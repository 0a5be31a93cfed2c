# Eight seconds after `remove-group`, the removed nodes served no pulls

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** A Remoting consumer's timers were up to 12.8 s late, until its next route query.
- **Cause:** A pull needs the filters of all members, which are valid for 8 s. A node renewed them only with its own broker group, and a removed group has no leader.
- **Fix:** That of [the outage of a home group](remoting-home-group-outage-stops-moved-queues.md), which has the same cause: `SharedFilters` then asks the queue's owner.
- **Test:** `RemovedGroupScenarioTest#removedNodeServesPullsForARouteInterval`. Without the query of the owner, it fails 7 s after the removal.
