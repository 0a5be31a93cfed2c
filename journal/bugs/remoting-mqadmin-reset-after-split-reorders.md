# mqadmin's reset replayed a split topic out of order

- **Found by:** An independent model that tested the clients.
- **Symptom:** An orderly consumer handled a key's events as 5-9, 0-4, 10-14.
- **Cause:** The node announced the reset before it was committed. The member locked a successor again while its handover still counted as complete.
- **Fix:** The announcement follows the commit. A member's offset query also ends the node's memory of a complete handover.
- **Test:** `OffsetSequenceTest#memberLearnsOfAResetOnlyOnceItsPredecessorsAreReset`.
- **Elsewhere:** The tool resets one broker group after another. If a predecessor is in another group, the announcement waits 5 s more.
  A slower tool could still replay a predecessor last, so its reset by time now also [resets the other groups' queues](mqadmin-reset-after-split-skips-waiting-message.md).
  `OffsetSequenceTest#resetOfAPredecessorRewindsItsSuccessorInAnotherBrokerGroup` failed without that. `pomelo consumer-group reset` resets predecessors first.
- **Cost:** That wait. With a slow tool, the successors are replayed twice. A predecessor's reset fails, and changes nothing, while a successor's group is down.
