# A new lite-pull consumer skipped the messages of its first second

- **Found by:** A developer who tried the remaining case of [a related bug](remoting-new-group-skips-without-first-heartbeat.md) with a stock 5.5.1 client.
- **Symptom:** Of six messages that were sent after `start()` to a queue of over 100,000, a new group and a new broadcast consumer each received the last three.
- **Cause:** They started at their first heartbeat. `DefaultLitePullConsumerImpl.start` sends none, and the scheduled one follows after 1 s.
- **Fix:** The version of a lite-pull subscription is the time of `subscribe()`. The topics of a connection's first heartbeat count from that time, up to 35 s earlier.
- **Test:** `OffsetSequenceTest#litePullConsumerStartsAtItsSubscription` failed without the fix, for both message models.
- **Elsewhere:** A `DefaultMQPullConsumer` chooses its offsets itself, and its subscriptions have no version.
- **Cost:** The consumer also gets the messages between `subscribe()` and `start()`, or up to 35 s of earlier ones if its clock is slow.
- **Remaining cases, by reading:** A client's clock that is ahead shortens the correction. A consumer that calls `assign` instead of `subscribe` starts at the end that it finds.
