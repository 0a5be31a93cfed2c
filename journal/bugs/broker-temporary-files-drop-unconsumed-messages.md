# Temporary files dropped unconsumed messages

- **Found by** an independent model that read the fix of [the quota on small disks](broker-quota-ignores-smaller-file-system.md), which caused it.
- **Symptom:** While other files left the disks 60% of the budget, a topic with the `drop` policy lost part of a backlog of 30%.
- **Cause:** The automatic quota followed the disks' current capacity, also for deletions.
- **Fix:** Dropping follows `disk-budget`, as in 0.2.0. A dropping topic that exceeds the quota of the real capacity by a quarter was refused instead, until [a later fix](broker-drop-topic-refused-on-small-disks.md).
- **Rejected:** A delay, because a temporary file can outlast any. The highest capacity so far, because a restart forgets it.
- **Elsewhere:** The limit during another group's outage and the raised quota of a split topic had the same cause, and use the budget too. They have no test.
- **Test:** `EarlyExpiryTest#temporaryFilesOnAllDisksDropNoUnconsumedMessage`. Without the fix: "expected: 83 but was: 79".
- **Cost:** On disks below about 80% of the budget, another group's long outage can end in `DISK_FULL`.
