# Small sends dropped thousands of times their size from a drop topic

- **Found by** an independent model that tested [the fix for drop topics on small disks](broker-drop-topic-refused-on-small-disks.md), which caused it.
- **Symptom:** Under a quota that another topic's timers had lowered, 30 sends of 100 bytes dropped 18 messages of 1 MB.
- **Cause:** Only whole messages are dropped. `DropAllowances` then lowered the allowance to the remaining backlog, so the next send dropped another message.
- **Fix:** The allowance keeps the surplus of a drop, up to the maximum body size, until later messages have used it.
- **Test:** `EarlyExpiryTest#smallSendsShareTheSpaceOfOneDroppedMessage`, seen failing before.
- **Remaining:** A new leader does not know the surplus, so its first send can drop one more message.
