# A broadcast consumer skipped a new topic's first messages

- **Found by:** An independent model that tested the released package.
- **Symptom:** Messages before the client's next rebalance never arrived.
- **Cause:** The client starts each queue at its end, which was corrected only for successors.
- **Fix:** A push consumer's first pull at that end is moved to the time of its subscription.
- **Test:** `OffsetSequenceTest#broadcastConsumerStartsAtItsHeartbeat`.
- **Elsewhere:** This also covers sends just after `start()`. Open: a client sends no heartbeat to a broker group that has none of its topics yet.
- **Wrong guess:** The same correction for a new consumer's successor queues was removed when `SubscriptionChangeTest` got older messages, so these
  still start at their ends. The test failed without it too. The likely cause, inferred from a passing run's trace: the query for the end of a queue
  that had just been removed failed, so the consumer did not seem new. That query now returns 0.
- **Cost:** One search for each started queue.
- **Test of the open case:** `OffsetSequenceTest#broadcastConsumerOfANewTopicStartsAtItsStartTime` is expected to fail.
- **Failed attempt:** Asking the client for its start time with request 307 passed that test in only one of two runs, for an unknown reason.
