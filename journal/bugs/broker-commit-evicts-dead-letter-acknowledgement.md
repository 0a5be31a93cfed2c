# A commit undid `dead-letter add`

- **Found by:** A model that reviewed the causes of other bugs, by reading; it was then reproduced on real processes.
- **Symptom:** A dead-lettered and discarded message was handled by the next consumer.
- **Cause:** A consumer's commit evicted the operator's range at the limit of 1,024.
- **Fix:** That of [growth-split-backlog-misorders-key](growth-split-backlog-misorders-key.md).
- **Test:** `RangeLimitTest#commitAddsOnlyThePrefixThatFits`.
