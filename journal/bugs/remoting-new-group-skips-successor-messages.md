# A new group read a sealed queue, and skipped its successor

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** An orderly listener got `created, shipped` without `paid`.
- **Cause:** `FirstOffsets` chose for each queue alone: 0 for a short predecessor, and the end for a successor of over 100,000 messages.
- **Test:** `OffsetSequenceTest#newGroupThatReadsAShortPredecessorReadsAllOfItsSuccessor` failed without the fix.
- **Fix:** A queue starts at its beginning if a predecessor with messages does, or cannot be read.
- **Cost:** Such a group reads the whole successor. Each predecessor takes one request.
- **Remaining case, not tried:** The predecessor's messages may begin to expire between the two queues' starts.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** A key has one queue, and therefore one start, so no expiry can lie between two of them. `OffsetSequenceTest#newGroupReadsAllOfAKeyInAShortChild`.
