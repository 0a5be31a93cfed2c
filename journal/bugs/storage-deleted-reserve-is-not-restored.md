# A deleted reserve was not restored

- **Found by** a model that reviewed the code.
- **Symptom:** A unit test showed that the file stayed missing.
- **Cause:** `DiskReserve` trusted its remembered size.
- **Fix:** It reads the size every 30 s.
- **Test:** `SegmentFaultTest#damagedReserveIsRestored`.
