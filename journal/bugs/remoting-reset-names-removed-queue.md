# `mqadmin`'s reset failed just after a topic grew

- **Found by:** A full test run on a busy machine: "queue id 150 does not belong to the subscription".
- **Cause:** A split that is followed by a move leaves empty queues, which the controller removes. The reset had planned an offset for one of them.
- **Fix:** After a failure, the node loads the latest metadata, and plans again if a queue of the topic is gone, in any broker group.
- **Test:** `OffsetSequenceTest#resetOfAPredecessorRewindsItsSuccessorInAnotherBrokerGroup` shows it only by chance: in 5 of 60 runs before the fix, and in none of 200 after it.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** No queue is removed, and a plan survives splits and moves. `OffsetSequenceTest#resetRewindsAChildInAnotherBrokerGroup`.
