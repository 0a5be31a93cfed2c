# A failover made a 4.9.8 orderly consumer replay whole queues

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** Committed queues were replayed. After a split, a key got 7, 1, 2, 3, 8.
- **Cause:** The client pulls at -1 if its second offset query fails, and the node took that for 0.
- **Test:** `OffsetSequenceTest#pushConsumerWithoutAnOffsetContinuesAtThatOfItsGroup` failed without the fix.
- **Fix:** A clustering push consumer's negative offset means its group's offset.
- **Elsewhere:** Broadcast consumers have no group offset, and a pull consumer chooses its own.
- **Cost:** One request to the leader for such a pull.
- **Rerun:** On an overloaded machine, the client pulled five queues at -1, and no committed message was replayed. The run then timed out, because the first 2 of its
  last 500 messages never arrived. Their queues had no such pull, and no offset had passed them. The script does not check its sends, so the cause is unknown.
- **With checked sends:** A rebuilt script killed or paused the leader 8 times, in two runs, while a 4.9.8 orderly consumer of a split topic started. All 5,846 acknowledged messages arrived, once each.
  After each of the 4 pauses, exactly the first 2 of 500 sends threw an exception, and were not delivered. Failed sends thus probably explain the timeout. The script did not check whether the client pulled at -1.
