# A backlog of small messages filled the disk

- **Found by** an independent model that tested the broker.
- **Symptom:** Two stalled topics of 16-byte bodies caused `DISK_FULL` for all topics.
- **Cause:** The automatic quota counted only records.
- **Fix:** It also counts each index entry, and its journal copy up to the journal's limit. So does the space for another group's outage.
- **Test:** `EarlyExpiryTest#automaticQuotaIncludesTheIndexEntriesOfSmallMessages`.

Counting the index alone failed: the journal took 23% of the test's budget.
