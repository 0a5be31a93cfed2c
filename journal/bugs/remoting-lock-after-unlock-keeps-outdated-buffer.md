# An orderly Remoting consumer regained a split queue with an outdated buffer

- **Found by:** an independent model that read the code of the connectors.
- **Symptom:** a member that had lost a lock unknowingly got it back without a reset if it asked within 400 ms of the other holder's unlock. It could then run keys from before the split that belong to the child's owner.
- **Cause:** `OffsetTracker.admitLock` checks no buffer while the queue is locked, since the request will fail. But `LockService` then waited for the delayed release, and it succeeded.
- **Fix:** the wait precedes the check.
- **Test:** `RegainedLockScenarioTest.memberWithAnOutdatedBufferGetsNoLock`.
- **Remains, by reading:** the check and the lock are two requests to the leader. A lock that ends between them still admits an outdated buffer.
