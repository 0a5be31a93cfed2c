# A 4.9.8 orderly broadcast consumer stalled, and filled its topic

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** It got nothing after a split, and the topic later refused sends.
- **Cause:** Its locks created a subscription and awaited commits, which it never sends.
- **Fix:** The node grants a broadcast member's locks itself. Before its heartbeat, a 4.x client gets no lock that would create a subscription.
- **Test:** `OffsetSequenceTest#broadcastLocksAndResetsCreateNoSubscription`.
- **Elsewhere:** [Resets](remoting-broadcast-reset-refuses-sends.md).
- **Cost:** A new 4.x group can wait for its next heartbeat at a broker that it has just found.
