# A resumed orderly consumer replayed a sealed queue beside its successor

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** After a pause beyond its lock, a member handled its old buffer while another ran the same key in the successor.
- **Cause:** The member regained the lock, and a rewind of the sealed queue stops no successor.
- **Test:** `OffsetSequenceTest#orderlyMemberDiscardsItsBufferBeforeItRegainsAFinishedPredecessor` failed without the fix.
- **Fix:** If a sealed queue's lock was not renewed for 25 s and the group has advanced, the node sends the client a reset to the group's offset
  (request 220), which discards the buffer. It refuses the lock for 3 s meanwhile.
- **Cost:** A 4.x client pauses its pulls for 10 s at that request.
- **Further case, fixed:** An independent model that tried to break that fix reproduced it too. The node knew the last renewal only on the same connection, which a restart or 120 s without a request closes.
  At a connection's first lock of a sealed queue, `LockAdmission` now asks the client for its buffers (request 307), and refuses the lock
  until one behind the group's offset is discarded. That costs a request to the leader and one to the client.
  `OffsetSequenceTest#reconnectedMemberDiscardsItsBufferBeforeItRegainsAFinishedPredecessor` failed without it.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** A buffer from before a split still has the children's keys, so `OffsetTracker.admitLock` keeps both checks for a queue that was split. `OffsetSequenceTest#orderlyMemberDiscardsItsBufferBeforeItRegainsASplitQueue` and `#reconnectedMemberDiscardsItsBufferBeforeItRegainsASplitQueue`.
- **Without request 307, fixed:** Such a client's lock request is the same with and without an old buffer, but it commits each queue that it has every 5 s. The node sends it the reset, refuses the lock for 6 s, and repeats that while it commits an offset from before the split. `UnreportedBufferScenarioTest` failed without it. The cost is that delay at each new lock of a split queue. A client that also ignores the reset stays refused until it drops the queue. No Java client is affected.
