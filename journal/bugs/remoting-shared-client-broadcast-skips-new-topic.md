# Broadcast consumers of one process still skip a new topic's first messages

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** Of three broadcast groups in one 5.5.1 client, two got under 500 of a new topic's 28,072 messages.
- **Cause, by reading:** In `BroadcastStarts.recordEndQuery`, one group's query replaces another's.
- **Fix:** A connection keeps each queue's answers of the last 60 s, and a pull may match any.
- **Test:** `OffsetSequenceTest#broadcastConsumerStartsAtItsHeartbeatAfterAnotherGroupsQuery` failed without the fix: "Expected size: 4 but was: 1".
- **Elsewhere:** Successor queues use the same lookup.
- **Cost:** For each connection and queue, up to 64 entries more than the connection has consumers.
