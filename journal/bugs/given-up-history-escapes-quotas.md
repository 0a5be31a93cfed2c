# History that a source kept for a move counted toward no quota

- **Found by:** an independent model that tested limits.
- **Reported as:** `limits-given-up-history-escapes-quotas`.
- **Symptom:** A group handed half of its keys to a new group, which went down before it had copied their history. One topic's timers then filled the source to 90%, and all topics got `DISK_FULL`.
- **Cause:** Given-up and hidden queues cannot expire, but the automatic quotas omitted them.
- **Fix:** `MoveSizeMeter` measures them once the disk is 40% full, and `QuotaPolicy` counts them like pending messages, so they delete no backlog by themselves. The first 10% of the capacity do not lower the backlogs' quotas: otherwise a source that has given up all its 70% of history would refuse every small backlog.
- **Same mistake:** A backlog's size omitted the index entries in the parts that a split or a move makes, and those of the origins: up to 80 bytes for each message. They now count like the queues above. The meter counts them exactly, because an estimate from offsets is far too high for a moved child of a split.
- **Tests:** `MoveSpaceTest`, for timers and for a backlog, whose sends resume after the copy; `MoveSizeLimitTest` for the indexes.
- **Cost:** Until the history is copied, a topic with a large backlog can be refused in the source earlier than before. The measurement reads the queues' indexes after each change, for at most a ninth of the time.
