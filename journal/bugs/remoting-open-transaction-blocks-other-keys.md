# One open transaction stopped all keys of its successors

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** After a split, about half of the other keys received nothing.
- **Cause:** A lock required that no key was held.
- **Fix:** The lock is granted, and `HandoverGate` stops pulls before a pending key's message.
- **Test:** `OffsetSequenceTest#openTransactionStopsASuccessorOnlyAtItsKey`.
- **Elsewhere:** Moves use the same path. Open: if the held key has a message in the successor, those behind it wait, because a client has one offset
  for each queue.
- **Cost:** Format version 3. Until the handover is complete, each pull asks the leaders.
- **Why the open case has no fix:** A client commits the lowest offset that it holds, or else the one after its last message (`ProcessQueue.commit`).
  If a response omitted the held key's message, the commit would pass it, and a crash would lose it.
- **Test of the open case:** `OffsetSequenceTest#openTransactionDoesNotStopOtherKeysBehindItsKey` is expected to fail.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** A waiting message has no offset until the decision, in any queue, because one queue owns its key. `OffsetSequenceTest#openTransactionStopsAChildOnlyAtItsKey` has both cases.
