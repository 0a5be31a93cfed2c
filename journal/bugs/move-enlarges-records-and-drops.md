# A move enlarged records, so a topic below its size limit lost messages

- **Found by:** an independent model that tested fixes on real processes.
- **Symptom:** Two topics each had 20,000 records of 168 bytes, 80% of a limit of 4 MiB. One had `--retention-size`, the other `--backlog-quota` with the policy `drop` and a stopped consumer group. After `remove-group --await-retention`, with no fault and no further send, each had 19,170.
- **Cause:** A move adds the hidden property `pomelo.origin`, 51 bytes, to each record, and the limits counted it. The same held for the automatic quota, for the policy `refuse`, for timers that fire after a move, and for the archive's totals.
- **Fix:** A topic's sizes omit the origin. An index entry does not say whether its record has one, but the queue was hidden until its activation, so exactly the records that were stored or visible before then do. From format version 5, a queue that moves without visible messages gets an empty prefix, which records the activation. The omitted bytes lower the automatic quotas as pending messages do, which deletes nothing by itself.
- **Tests:** `MoveSizeLimitTest`. It also checks that a moved backlog is still trimmed to its exact quota, and that the largest messages survive three moves.
- **Options that lost:** Subtracting the origin only in imported parts misses the timers and half messages, which enter the queue's own index. A flag in the entry's size would change the index, the schedule and the held messages, and data of release 0.4.0 would lack it.
- **Cost:** A merged queue has a prefix too, whose records may lack an origin. Until they expire, its limits count each of them 51 bytes too low.
- **Related:** [The parts of a topic that a move brings together](move-joins-parts-above-size-limit.md).
