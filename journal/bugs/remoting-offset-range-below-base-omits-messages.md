# Range reads of a restored or recreated topic omitted messages (the range's size is open)

- **Found by:** An independent model that tested the fix of [repeated offsets](remoting-recreated-topic-skipped.md), which caused this bug.
- **Symptom:** After a restore, a read from `max(minOffset, maxOffset - 1000)` returned 0 of 100 messages. `mqadmin consumeMessage` printed 50 of 100,
  in a recreated topic too.
- **Cause:** A pull consumer's minimum has no base. An offset just below the base was taken for one of the lost history, and resolved to the queue's end
  at the restore. The tool subtracts each queue's `maxOffset - minOffset` from its count, so it stopped after the first queue.
- **Fix:** An offset within 10,000,000 below a base, and nearer to it than to the previous epoch's end, resolves to the queue's start. A lost offset that near repeats messages, and
  skips none. A client with the group `TOOLS_CONSUMER` gets the minimum with its base; before a heartbeat, the node asks the client for that group (request 307).
- **Tests:** `RestoreTest#readOfTheLastMessagesReturnsAllOfAShorterQueue` and `StoredOffsetTest#offsetRangeOfAToolIsTheMessageCount`. Both failed without the fix.
- **Elsewhere:** Commits resolve offsets with the same method. The migration has the tools' group, and now recognizes a used target queue by its end.
- **Failed attempt:** Without that limit, an offset from between two restores of one backup replayed the queue
  (`RestoreTest#consumerWithItsOwnOffsetsSkipsAndRepeatsNothing`). An offset further below the base therefore still continues at the first message since the restore.
- **Cost:** In a topic with a base, a pull consumer's range query takes one more round trip until its first heartbeat.
- **Second fix:** Only a lite pull has flag 16. Once each of a connection's pull consumers has pulled without it, the minimum has its base (`StoredOffsetTest#offsetRangeOfARunningPullConsumerIsTheMessageCount`).
- **Open:** Before a pull consumer's first heartbeat and pull, as for `consumeMessage -g`, `maxOffset - minOffset` is not the message count.
  `StoredOffsetTest#offsetRangeOfAPullConsumerIsTheMessageCount` is expected to fail. In 5.5.1's source, no answer is right for both classes, and nothing tells them apart:
  - `DefaultLitePullConsumerImpl.seek` refuses an offset below the minimum, so a minimum with the base would refuse every offset stored before a restore.
  - Both classes query through `MQAdminImpl.minOffset`, which names no group. Their heartbeats have the same consume type, and without subscriptions the same content.
  - Each request to a client needs a group's name, which is unknown until a heartbeat, for up to 30 s.
  - After that, request 221 is empty for both. Request 307 differs, but a lite-pull consumer answers it with `readOffset(MEMORY_FIRST_THEN_STORE)` for each assigned queue. That stores the
    group's offset in the client, whose timer commits it: a reader that never commits would hold back retention, or rewind its group.
