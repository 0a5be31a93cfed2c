# A move listed its target among the groups that give shards away

- **Found by:** independent models that tested growth and the console.
- **Symptom:** During `remove-group 1`, the console listed group 0 as giving shards away, and the command waited for "2 groups to hand over their keys".
- **Cause:** While a plan or an alignment was due, every owner of a shard counted. The alignment is due from the plan until the last move has ended.
- **Fix:** The list has the sources of planned and running moves, and the draining groups that own shards.
- **Test:** `ReassignmentTest#removalListsOnlyItsGroupAsASource`. The ids and the timer count of the same report were already right, which `ConsoleGrowthTest#moveKeepsTheIdsOfMessagesAndTheCountOfTimers` shows.
- **Limit:** Released clients wait for an empty list. So while the controller plans a rebalance or aligns topics, and knows no source, it lists the draining groups, or else all owners.
