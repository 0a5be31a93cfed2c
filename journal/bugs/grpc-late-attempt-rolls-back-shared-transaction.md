# A late attempt rolled back an acknowledged half message

- **Found by:** `bin/simulate --growth` at 416b3305, seed 100330, just after an upgrade.
- **Symptom:** The first and the third attempt of a gRPC send shared a half message, whose id the client got. The second arrived too late to share it, rolled it back and stored another.
  The message arrived only through a check, under another id.
- **Cause:** The call's row kept the time of the first attempt, so the second counted as the latest.
- **Fix:** From format version 4, an attempt that shares the transaction raises that time.
- **Test:** `AttemptTrackingTest#lateAttemptDoesNotRollBackTheTransactionThatALaterOneShares`.
- **Remaining:** An attempt from the same millisecond as the last is stored too, which is a duplicate.
