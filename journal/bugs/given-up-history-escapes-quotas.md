# History that a source keeps for a move counts toward no quota (open)

- **Found by:** an independent model that tested limits.
- **Symptom:** A group handed half of its keys to a new group, which went down before it had copied their history. One topic's timers then filled the source to 90%, and all topics got `DISK_FULL`.
- **Cause:** Given-up and hidden queues cannot expire, but the automatic quotas omit them.
- **Test:** Two tests of `MoveSpaceTest` are expected to fail.
