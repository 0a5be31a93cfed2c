# One ENOSPC expired most consumed history

- **Found by** an independent model that tested storage.
- **Symptom:** After one failed sync of the leader's spare segment, a reader received about 300 of 10,000 messages.
- **Cause:** `Preallocator` reported no usable space until its retry, and expiry took the used bytes for the capacity.
- **Fix:** That of [a briefly full disk](storage-brief-full-leader-disk-erases-history.md), with the same cost: failed writes count only after 60 s, and never on one disk alone.
- **Test:** `EarlyExpiryTest#briefWriteFailuresOnAllDisksWithFreeSpaceExpireNothing`.
