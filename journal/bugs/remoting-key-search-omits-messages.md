# A search by `KEYS` omits messages beyond its scan (partly fixed)

- **Found by:** A model that read the adapter. A developer found the last three cases while writing a test of the time limit.
- **Symptom:** In a large topic, `queryMessage` finds no older message, however narrow its time range.
- **Cause:** Only order keys are indexed, and the scan for other keys has a time limit.

| Case | Fix | Test, which failed without the fix |
|---|---|---|
| The scan began at each queue's end | After a queue's newest 512 messages, it reads the requested time range first | `KeySearchTest#scanReadsItsTimeRangeBeforeTheNewerMessages` |
| Only the first page of an order key's index entries was read. A page ends after 1 MiB of records, or 1,048,576 entries | All pages are read, up to the limits on the result and the time | `KeySearchTimeLimitTest#searchReadsEveryPageOfTheOrderKeyIndex` |
| After a first match, the scan stopped at 5 s | It reads its time range for 15 s, unless it has found a unique key | `#scanContinuesAfterItsFirstMatch` |
| An incomplete scan without a result answered `QUERY_NOT_FOUND` | It answers `SYSTEM_ERROR`, and names the cause | `#incompleteScanDoesNotReportThatNoMessageHasTheKey` |

- **Elsewhere:** `MessageReader`'s other searches need one message, so one page suffices.
- **Cost:** Two searches for each longer queue. A lookup in a large topic takes up to 15 s instead of 5.
- **Remaining case:** A range with more messages than a node scans in 15 s is still searched in part. `#searchFindsALookupKeyBeyondTheTimeLimitOfItsScan` is expected to fail.
  A complete answer needs an index of `KEYS`, which was not tried. `pomelo message find --key` has no time limit.
- **Rejected, by reading the client:** An error instead of a partial result. `MQAdminImpl.queryMessage` waits 18 s, only logs a broker's error, and returns the other brokers' messages or
  throws "no message". An application would get fewer messages, and still could not tell.
