# A search by `KEYS` omits messages beyond its scan (partly fixed)

- **Found by:** A model that read the adapter. A developer found the last three cases while writing a test of the time limit.
- **Symptom:** In a large topic, `queryMessage` finds no older message, however narrow its time range.
- **Cause:** Only order keys were indexed, and the scan for other keys has a time limit.

| Case | Fix | Test, which failed without the fix |
|---|---|---|
| The scan began at each queue's end | It reads the requested time range first | `KeySearchTest#scanReadsItsTimeRangeBeforeTheNewerMessages` |
| Only the first page of an order key's index entries was read. A page ends after 1 MiB of records, or 1,048,576 entries | All pages are read, up to the limits on the result and the time | `KeySearchTimeLimitTest#searchReadsEveryPageOfTheOrderKeyIndex` |
| After a first match, the scan stopped at 5 s | It reads its time range for 15 s, unless it has found a unique key | `#scanContinuesAfterItsFirstMatch` |
| An incomplete result looked like a complete one, also at the limits of 64 messages and 8 MiB | Each of its messages has the property `pomelo.search_incomplete`, and the remark names the cause | `#resultThatLacksAMessageBeyondTheTimeLimitSaysSo`, `#resultIsMarkedIfItsLimitIsBelowTheRequestedCount` |
| A split during the scan, or up to a second before it, left the children unread and the result unmarked | The node then asks the owners for the layout, and scans again | `KeySearchTest#searchFindsTheMessagesOfQueuesThatWereJustSplit` |
| Matches were told apart by log position, which two groups of one broker can share | By native id | None; found by reading |
| An incomplete scan without a result answered `QUERY_NOT_FOUND` | It answers `SYSTEM_ERROR`, and names the cause | `#incompleteScanDoesNotReportThatNoMessageHasTheKey` |
| The scan cannot finish in a large topic | A [key index](../key-index.md) | `#searchFindsAMessageBeyondTheTimeLimit`, which was an expected failure, and `KeyIndexTest` |
| `mqadmin queryMsgByKey` prints no property, so a partial result looked complete | It ends with a second copy of a match, whose id says so | `#resultThatLacksAMessageBeyondTheTimeLimitSaysSo` |
| A move did not carry the topics that use `KEYS`, so `message find --key` skipped its scan once the topic had left that group | The move carries them | `KeyIndexTest#moveCarriesTheUsageOfKeys` |

- **Elsewhere:** `MessageReader`'s other searches need one message, so one page suffices.
- **Cost:** Two searches for each longer queue. A lookup in a large topic takes up to 15 s instead of 5.
- **Limit:** A range with more [unindexed messages](../../docs/formats/key-index.md#limits) than a node scans in 15 s is still searched in part, and says so. `pomelo message find --key` has no time limit.
  The Java client turns the error of an incomplete search without a result into "no message", as it does for a broker that is down. It also returns the other brokers' messages without a mark. No response avoids that, short of an invented message:
  the callback in `MQAdminImpl.queryMessage` only logs every other code and every failure (apache/rocketmq 0f3e45a16f).
- **Proof that no error is visible:** After its wait, that method throws only `NO_MESSAGE`, with a constant text, if its list is empty. Its other exception, `TOPIC_NOT_EXIST`, precedes the request.
  Only a message that matches the key reaches the caller. An invented one would tell an application that checks for a duplicate that its message exists, which could lose a send.
- **Open:** `KeySearchTimeLimitTest#searchFindsADistantMessageThatIsNotIndexedYet` is expected to fail. It is the state while the index is built, or beyond its limits.
- **Rejected, by reading the client:** An error instead of a partial result. `MQAdminImpl.queryMessage` waits 18 s, only logs a broker's error, and returns the other brokers' messages or
  throws "no message". An application would get fewer messages, and still could not tell.
