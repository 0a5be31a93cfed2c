# A split topic's size can be far off (open)

- **Found by:** A model that wrote the [check of the release's last features](../release-features-check.md).
- **Symptom:** After a split from 1 to 64 queues, a topic with 200 messages of one key had 0 messages, 0 bytes and an age of 0 in `topic describe`'s statistics, which the metrics share.
  With 200 uneven keys and 11 to 32 queues, the count was up to 23% too high, and the bytes between 31% too low and 36% too high. Before a split, the count is exact. Lags in messages were exact throughout.
- **Cause:** A group measures its 8 queues with the most offsets, and scales by the offsets of all. Every child has all offsets of its parent, so the choice is arbitrary, and the children's shares depend on their keys.
  The mean size comes from a queue's last 512 offsets, which may hold none of its messages. Retention and quotas do not use these values.
- **Not built:** Measuring every child costs up to a second each in the object store. Estimates from the hash ranges add up exactly only while all siblings are in one group, because a moved queue does not know its parent's range.
  A fix would sample each shared index part once, and attribute its entries by their key hashes.
- **Test:** `TopicStatisticsScenarioTest#splitOfATopicWithOneKeyKeepsItsSize` is expected to fail.
