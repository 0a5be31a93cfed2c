# One second of a full disk expired all history

- **Found by** an independent model that tested storage. Another showed it with a single injected ENOSPC (storage-one-enospc-erases-history).
- **Symptom:** A reader received about 490 of 10,000 messages.
- **Cause:** As for [a foreign file](broker-foreign-file-expires-all-history.md). Any ENOSPC also set the free space to 0.
- **Fix:** For expiry, failed writes override the reported free space only after 60 s, and free segments count as space.
- **Test:** `EarlyExpiryTest#briefWriteFailuresOnAllDisksWithFreeSpaceExpireNothing`.

Cost: under an exhausted user quota, sends are refused for that minute.
