# After a split, a reset ran a key's replay beside its successor

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** An orderly consumer handled one key as 60, 1, 61, 2 in two threads.
- **Cause:** It learned of the reset in the idle sealed queue first, and locked that again while it still ran its buffer of the successor.
- **Test:** `OffsetSequenceTest#replayOfAPredecessorWaitsUntilItsSuccessorIsUnlocked`. Without the fix, the member gets the predecessor's lock.
- **Fix:** From format version 3, a reset sealed queue is not locked while a successor is locked and has not confirmed the reset.
- **Cost:** The replay waits for those releases, or for the locks' expiry.
- **Further cases, FIXED:** A second model found both by reading. Each test failed without its fix.
  - A successor in another broker group was not awaited. `LockAdmission` now asks that group, so a reset sealed queue also waits while
    that group has no leader. Test: `OffsetSequenceTest#replayOfAPredecessorWaitsForItsSuccessorInAnotherBrokerGroup`.
  - If the replay ended before a member learned of the successor's reset, the member regained that lock with its old buffer. It must now
    discard the buffer first. Test: `OffsetSequenceTest#orderlyMemberDiscardsItsBufferBeforeItRegainsAResetSuccessor`.
- **Remaining case, not tried:** A member may lock the sealed queue after its reset, but before the command has reached the successor's broker group.
- **Since [splits and moves](../remoting-growth.md) replaced seals:** The replay and the new messages are in one queue, under one lock. `OffsetSequenceTest#memberOfAChildReplaysItsInheritedMessagesAfterAReset`.
