# A new group started at the end of a short queue that was split and moved

- **Found by:** A failure of `OffsetSequenceTest#offsetIdsAndRecallHandlesSurviveAMove` on a busy machine, where the history was copied before its query.
- **Symptom:** A new Remoting group read the other queues of a short topic from their first messages, but not the moved one.
- **Cause:** `FirstOffsets` took a start offset above 0 for expiry. The copy of a history omits the leading offsets of a sibling's keys.
- **Fix:** A queue counts as complete if it starts at or below its last split offset.
- **Test:** `OffsetSequenceTest#newGroupReadsAllOfAShortSplitQueueThatHasMoved`, which failed without the fix.
- **Cost:** A new group also reads a short split queue whose oldest messages have expired.
