# One node's wrong clock made delays and retries early or late

- **Found by:** an independent model that checked client histories against the promises. A retry of 1 s was due after an hour, and a Remoting delay
  ended 5.7 s early.
- **Cause:** `Gateway.getWallTimeMs` returned the node's own time, but timers fire by the time of a majority.
- **Fix:** each adapter reads its group's other clocks every second. It uses its own time if a peer confirms it, and otherwise the median. All callers
  of that method share the fix.
- **Rejected:** the majority time of Raft is a lower bound that only the leader has, so a delay from it could end early.
- **Open:** a forwarded record's creation time is still that of its node. A node that has only ever reached one peer takes the later of the two
  clocks.
- **Test:** `GroupClockTest`. In the reproducer, the retry then arrived after 1.2 s.
- **Cost:** two status requests a second for each adapter with clients. An adapter's first sends wait up to 0.5 s for a silent peer.
