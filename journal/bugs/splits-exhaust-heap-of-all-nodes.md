# Accepted splits exhausted the heap of all nodes, also after a restart

- **Found by:** An independent model that tested limits.
- **Reported as:** `limits-splits-exhaust-heap-of-all-nodes`.
- **Symptom:** Doubling 15 topics from 8 to 8,192 queues at a `memory-budget` of 256MiB took the metadata share to five times its limit. The nodes ended with `OutOfMemoryError`, and did so again at each start.
- **Cause:** The controller admitted a split by its topics, ranges and subscriptions. Only the broker groups know the layouts, lineages, ancestries and given-up queues, and they added those without a check.
  A checkpoint also decoded each inherited part once for every child: 776,000 objects, 68 MB of a live heap of 244 MB.
- **Fix:** `LayoutUsage` is the one cost function, for the accounting and for the admission. Each group describes its layouts in its answer to `RESERVE_QUEUES`, and `LayoutAdmission` refuses a split or move
  that would take more than 7/8 of the share. From format version 5, new topics and subscriptions count the reported layouts too. A checkpoint's equal parts become one object again.
- **Restart:** That lowered the reported cluster's live heap to 172 MB. It then started, but ran out of heap seconds later at its first checkpoint. With the layouts' section encoded outside the heap, it survived one of two tries.
  So a node whose checkpoint exceeds 1/16 of its budget gets twice the maximum heap (`NodeJvmOptionsTest`). A higher maximum for every node would let the collector exceed the budget under ordinary load.
- **Tests:** `LayoutAdmissionScenarioTest` asserts the accounted bytes after every poll, for splits and moves. `LayoutBudgetTest` covers later topics.
- **Options that lost:** An estimate in the controller alone does not know how many generations of a queue still have messages. A refusal during apply comes after the metadata has committed.
- **Cost:** Large splits and moves need a larger budget than before. A part is accounted with 64 bytes instead of 160, since its object is shared. A group that is above its limit gets no new topic or subscription until its budget is raised.
