# `searchOffset` omitted messages that entered the queue later

- **Found by:** An independent model that tested the clients.
- **Symptom:** A replay lacked a late commit and an overdue timer.
- **Cause:** The search compared only store times.
- **Fix:** The lower boundary also precedes the first transaction or timer that became visible since the time.
- **Cost:** A second search, and sometimes one read.
- **Elsewhere:** The search of resets alone would also return plain messages that were stored just before the time. Those are skipped only if their
  store time is within 1 s of it. An older one has waited behind a rolled-back transaction, or has the time of a slow producer's clock.
- **Test:** `OffsetSequenceTest#searchByTimeIncludesWhatALaterDecisionReleases`. `searchByTimeIncludesAnOverdueTimer` passes without this fix, because the
  search by store time also considers a timer's creation.
