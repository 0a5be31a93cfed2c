# A paused backup command destroyed the next backup

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `cluster backup --to s3://... --keep 1` was paused for over 90 s just before its manifest. The next backup succeeded meanwhile. The first then overwrote that manifest, pruned its chunks, and exited with 0. No backup could be restored.
- **Cause:** The lease was renewed, but nothing checked that it had been held without a gap, and the manifest's PUT was unconditional.
- **Fix:** A renewal fails if the previous one has been deleted, which every successor does first. A writer renews after it has selected what to delete, and after its manifest, which is written only if absent.
- **Rejected:** Comparing the clock with the last renewal. It depends on two hosts' clocks, and fails a paused command that nobody has overtaken.
- **Test:** `PausedBackupTest` pauses a writer before each of its requests.
- **Cost:** Two more requests for each batch of deletions, and three for a manifest.
- **Remaining, by reading:** A writer that pauses between its renewal and its deletion can delete an unused chunk that the successor has written again with the same content. Object stores have no fencing token for that. `verify-backup` reports it.
