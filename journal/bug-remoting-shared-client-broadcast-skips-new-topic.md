# Broadcast consumers of one process still skip a new topic's first messages

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** Of three broadcast groups in one 5.5.1 client, two got under 500 of a new topic's 28,072 messages.
- **Cause, by reading:** In `BroadcastStarts.recordEndQuery`, one group's query replaces another's.
