# The automatic quota ignored a smaller file system

- **Found by** an independent model that tested the broker.
- **Symptom:** One stalled topic filled a shared disk, and stopped all sends.
- **Cause:** The quota was derived from `disk-budget`.
- **Fix:** It is derived from the group's capacity. That value is frozen above 87%, so that disks that fill suddenly cause a retryable `DISK_FULL` and
  no quota violation.
- **Test:** `EarlyExpiryTest#automaticQuotaFollowsFileSystemsThatAreSmallerThanTheBudget`.

The minimum quota and the interval of size scans had the same mistake.
