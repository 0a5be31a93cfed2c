# `searchOffset` omitted messages that entered the queue later

- **Found by:** An independent model that tested the clients.
- **Symptom:** A replay lacked a late commit and an overdue timer.
- **Cause:** The search compared only store times.
- **Fix:** The lower boundary also precedes the first transaction or timer that became visible since the time.
- **Test:** `OffsetSequenceTest#searchByTimeIncludesAnOverdueTimer`.
- **Elsewhere:** The search of resets alone would also return plain messages with an earlier store time. Open: a plain message that waited behind a
  rolled-back transaction is found only by its store time.
- **Cost:** A second search, and sometimes one read.
