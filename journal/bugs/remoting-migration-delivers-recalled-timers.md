# The migration delivered recalled timers

- **Found by:** an independent model that tested the Remoting connector.
- **Symptom:** 115 of 400 recalled timers arrived.
- **Cause:** A recall was forgotten once it had removed its timer, and RocketMQ rolls the two in either order.
- **Fix:** Recalls are kept by topic, id and slot, and are applied at the transfer.
- **Test:** `PendingTimersTest.recallHoldsWhenItIsRolledBeforeItsTimer`. The first case delivers 0 of 400.
- **Elsewhere:** See [the identity of a timer](remoting-migration-drops-timers-with-one-id.md).
- **Attempts and cost:** Recalled timers stay in memory until the switch.
