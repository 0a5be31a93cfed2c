# A search by `KEYS` omits messages beyond its scan (partly fixed)

- **Found by:** A model that read the adapter.
- **Symptom:** In a large topic, `queryMessage` finds no older message, however narrow its time range.
- **Cause:** Only order keys are indexed. The scan began at each queue's end, and stopped after 5 s.
- **Fix:** After a queue's newest 512 messages, the scan reads the requested time range first. It continues for 15 s while it has found nothing.
- **Test:** `KeySearchTest#scanReadsItsTimeRangeBeforeTheNewerMessages` failed without the fix. It ends the scan with a result limit; no test reaches the time limit.
- **Cost:** Two searches for each longer queue. A lookup in a large topic takes up to 15 s instead of 5.
- **Remaining case:** A range with more messages than that is still searched in part. `MQAdminImpl.queryMessage` waits 18 s, and only logs a broker's
  error, so it cannot be told. A complete answer needs an index of `KEYS`. `pomelo message find --key` has no time limit.
