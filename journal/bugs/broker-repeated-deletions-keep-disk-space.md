# A series of topic deletions kept their disk space

- **Found by** an independent model that read the retention code.
- **Symptom:** With one deletion every 5 s, the first topic's space was not free after 40 s.
- **Cause:** Each deletion moved the compaction pass to 10 s later.
- **Fix:** The earliest time stays, and a further pass covers the deletions for which it was too early.
- **Test:** `EarlyExpiryTest#laterDeletionsDoNotPostponeFreeingATopic`. Without the fix, its assertion on "used bytes" fails.
- **Cost:** Continuous deletions cause a scan of all indexes every 10 s.
