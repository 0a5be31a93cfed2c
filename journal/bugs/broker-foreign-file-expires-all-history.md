# A foreign file on the leader's disk expired all history

- **Found by** an independent model that tested the broker.
- **Symptom:** A file that existed for 6 s left 60 of 3,200 consumed messages on all nodes.
- **Cause:** Expiry used the leader's momentary capacity.
- **Fix:** Followers report a capacity below their budget in `APPEND_RESPONSE`. `GroupCapacity` takes the higher of the leader's and a majority's,
  each the maximum of 1.5 to 3 s. Released nodes do not read the trailing field, so it needs no format version.
- **Test:** `EarlyExpiryTest#shortageOfTheLeaderAloneExpiresNothing`.

The automatic quota and the space for an outage use the same value. If the leader and a follower stay short of space, as on one shared disk, history
still expires so that sends can continue.
