# A new broadcast consumer of a split topic skipped the messages sent after its start

- **Found by:** An independent model that tested the latest fixes with stock clients.
- **Symptom:** Of 300 messages sent after `start()`, a push consumer missed 24 to 44 and a lite-pull consumer 140 to 145. Neither missed any if the topic had never been split.
- **Cause:** `BroadcastStarts` moved a first pull back to the subscription's time only in queues without predecessors. In a successor, a consumer that was recognized as new kept the end that it had found at its rebalance.
- **Fix:** That consumer gets the same correction in a successor.
- **Test:** `OffsetSequenceTest#newBroadcastConsumerStartsASuccessorAtItsSubscription` failed without the fix.
- **Elsewhere:** The other outcomes in a successor are its first message and the consumer's own offset, which skip nothing.
- **Cost:** The first pull of a successor takes two more searches, and can ask the client for its start time.
