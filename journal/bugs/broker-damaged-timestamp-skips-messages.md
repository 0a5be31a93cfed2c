# A damaged timestamp made a reset to a time skip messages

- **Found by:** an independent model that tested disk and clock faults. One flipped bit in an entry's header made the reset omit that entry, and nothing reported the damage.
- **Reported as:** `disk-damaged-timestamp-makes-reset-skip-messages`.
- **Cause:** `LogTimeSearch` read entry headers without the entry's checksum. `CommandTimes` and `LogTimeWalk` copied such timestamps into
  moved and archived history.
- **Fix:** all three verify an entry before they use its timestamp. Damage starts a repair, and they use the timeline's bound meanwhile, which skips
  nothing. A search that has met damage is not cached.
- **Test:** `LogTimeSearchTest.damagedTimestampSkipsNoEntry`.
- **Cost:** each probe reads a whole entry, and an upload to the archive computes the checksums of the log that it has prefetched.
