# An entry whose sync had failed was acknowledged after a restart

- **Found by** an independent model that tested storage.
- **Symptom:** With buffered writes, a failed sync and a damaged marker slot, an acknowledged record was on one disk only.
- **Cause:** Recovery read the entries above the marker from the page cache, and only synced their clean pages.
- **Fix:** It writes them again.
- **Test:** `RecoveryFaultTest#entryAboveAnInexactMarkerIsWrittenAgainAfterItsSyncHasFailed`.

Embedded entries and mirrored files were already rewritten.
