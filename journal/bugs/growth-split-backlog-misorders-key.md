# A restart after a split handled keys out of order

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** With a backlog of many keys, a cleanly restarted consumer handled 1, 2, 1, 3.
- **Cause:** A merge kept the lowest 1,024 ranges, so new low ranges evicted committed high ones, on which a successor queue had already relied.
- **Fix:** From format version 3, a merge keeps every stored range, the new watermark and the longest prefix of the commit that fits. Keeping any
  ranges that fit, rather than a prefix, would deliver 1, 3.
- **Test:** `RangeLimitTest#commitAddsOnlyThePrefixThatFits`.
- **Elsewhere:** The consumer group's memory share used the same merge, and is fixed with it. Operators' changes had the same mistake:
  [growth-discarded-dead-letters-return](growth-discarded-dead-letters-return.md).
- **Cost:** At the limit, the duplicates after a move are the newly handled messages instead of the highest ones.
