# A damaged header made a stored message "not found"

- **Symptom:** A block of the leader's log was overwritten with another block. `message get` of a pending timer then said that it "has expired, was cancelled or rolled back, or the id is wrong".
  A zeroed header gives "the id is wrong, or its topic was deleted". No message is lost, and the answer is right again once a delivery or the scrub has caused a repair.
- **Cause:** `LOCATE_MESSAGE` reads the record's header without a reference or a checksum, and takes the queue and the due time from it. The search that follows looks in the wrong queue or bucket,
  and never reaches the reference that would expose the damage. By reading, the adapters' lookups by id are affected too.
- **Fix:** A lookup by id uses `readVerifiedHeader`, which finds and verifies the enclosing log entry. Damage fails the lookup with `STORAGE_FAILURE`, and starts a repair.
  The limit of 16 concurrent searches bounds those reads.
- **Rejected:** Verifying every header. A cancellation would then read a whole entry, and it has the checksum in its handle.
- **Test:** `StaleRecordTest#zeroedHeaderIsNotReportedAsAMissingMessage`, which was an expected failure.
- **Related:** If the search does reach the reference, `message get`, `message find` and `timer list` fail with `STORAGE_FAILURE`, and the operator must repeat them after the repair.
