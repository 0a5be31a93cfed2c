# Each further topic loads all of a client's topics again

- **Found by:** profiles of a node and a generator on [24 groups](../time-at-scale.md), when 240 producers restarted.
- **Symptom:** In the 45 s around the restart, `GET_METADATA` was 11% of a leader's replica thread, and its responses 13% of the clients' event loops. One slow leader committed a fifth of its load from then on.
- **Cause:** In a cluster with over 512 topics, a client holds only those that it uses, and replaced that copy for each new name. 300 topics of 24 ranges thus took up to a million ranges, instead of 7,200.
- **Fix:** While the version is unchanged and no shard moves, the client asks only for the new names, and merges them. Loading all topics after some lookups lost: that is 173,000 ranges for each of 20,000 clients.
- **Cost:** The first lookup after a change of the metadata takes two round trips. While the version changes between all lookups, they are as costly as before.
- **Test:** `PartialMetadataTest#eachFurtherTopicCostsTheSameBytes`
