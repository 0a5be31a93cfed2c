# A recall missed its copy behind eight other timers of a reused object

- **Found by:** An independent model that tested producers. After a leader's kill, a recalled timer arrived for 11 and 5 of 16 threads that reused one `Message`.
- **Cause:** [The search for copies](history-recalled-timer-delivered.md) stopped after eight timers with the same `UNIQ_KEY` and size, and compared their content only then.
- **Fix:** It reads all of them, eight at a time. That would make each recall of a reused object slow, so a node remembers the keys that it has seen reused, and
  [announces their attempts](remoting-recalled-forwarded-timer-delivered.md). Only a retry then needs a search.
- **Test:** `RepeatedSendTest#recallFindsItsCopyAmongTheOtherTimersOfAReusedObject` in `rocketmq-tests`.
  It fails if only the first page is read, and separately if reused keys are not remembered.
- **Elsewhere:** gRPC recalls use the same search.
- **Cost:** A node keeps 32,768 more hashes.
