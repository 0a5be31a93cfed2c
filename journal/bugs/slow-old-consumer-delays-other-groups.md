# During a move, one slow consumer of 0.3.0 delays other consumer groups' timers

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-slow-old-consumer-delays-other-groups`.
- **Symptom:** With calls of 12 s in one consumer group, the timers of another were up to 13 s late. Both had clients of 0.3.0.
- **Cause:** A drain withholds the shard's queues from all such members until the slowest has released its own, and its timeout doubled up to 32 s.
- **Fix:** An attempt lasts 2 s, and the delay between attempts doubles instead. The wait names the consumer group that has outlasted an attempt.
- **Cost:** The move waits until such a consumer's calls end within 2 s, or it is upgraded or stopped. A drain for each subscription would avoid that, with a new command only for clients of 0.3.0.
  Deleting the drain would keep sealed queues unconverted while any such consumer runs.
- **Wrong guess:** The first test passed without the fix, because its slow member released a second revocation at once.
- **Test:** `SubscriptionMoverTest#slowOldClientPausesOtherConsumerGroupsOnlyBriefly`.
