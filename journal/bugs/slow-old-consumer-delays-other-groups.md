# During a move, one slow consumer of 0.3.0 delays other consumer groups' timers

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Symptom:** With calls of 12 s in one consumer group, the timers of another were up to 13 s late. Both had clients of 0.3.0.
- **Cause:** A drain withholds the shard's queues from all such members until the slowest has released its own, and its timeout doubled up to 32 s.
- **Test:** `SubscriptionMoverTest#slowOldClientPausesOtherConsumerGroupsOnlyBriefly`.
