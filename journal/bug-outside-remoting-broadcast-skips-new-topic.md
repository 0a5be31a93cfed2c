# A broadcast consumer skipped a new topic's first messages

- **Found by:** An independent model that tested the released package.
- **Symptom:** Messages before the client's next rebalance never arrived.
- **Cause:** The client starts each queue at its end, which was corrected only for successors.
- **Fix:** A push consumer's first pull at that end is moved to the time of its subscription.
- **Test:** `OffsetSequenceTest#broadcastConsumerStartsAtItsHeartbeat`.
- **Elsewhere:** This also covers sends just after `start()`. Open: a client sends no heartbeat to a broker group that has none of its topics yet.
- **Failed attempt:** The same correction for a new consumer's successor queues. With it, `SubscriptionChangeTest` once got older messages, for a
  reason that was not established. Such a consumer therefore still starts those queues at their ends.
- **Cost:** One search for each started queue.
