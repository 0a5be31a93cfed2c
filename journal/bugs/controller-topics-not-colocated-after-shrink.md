# Topics were not co-located after the removal of a group

- **Found by:** An independent model that tested growth.
- **Symptom:** With two queues in two groups, 52 of 100 transactions of one key threw `CrossGroupTransactionException`.
- **Cause:** Only a creation or a split decided whether a topic is co-located.
- **Fix:** From format version 3, a removal and a rebalance decide it too. After an earlier removal, run `cluster rebalance`.
- **Test:** `GrowthTest#smallTopicsBecomeColocatedWhenAGroupIsRemoved`.
- **Cost:** Such topics move as co-located ones do, which can raise their queue count.
