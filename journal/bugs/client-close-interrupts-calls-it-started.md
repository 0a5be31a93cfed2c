# Closing started calls and then interrupted them

- **Found by:** an independent model that tested the native client.
- **Symptom:** With calls of 6 s, a close failed with `TIMEOUT` after interrupting 5 calls that had run for under 6 s.
- **Cause:** After 3 s, closing resumed the queues that it still held, until 1 s before `closeTimeout`.
- **Fix:** It starts no call unless one as long as the longest recent call would return by then.
- **Test:** `HungHandlerTest.closeStartsNoCallThatWouldOutlastItsTimeoutLikeARecentOne`.
- **Elsewhere:** A revocation has no deadline.
- **Attempts and cost:** The first test passed without the fix, because it closed from the handler, which resumes nothing. A call that is
  much longer than all recent ones can still be interrupted. A timeout for each call would nearly double the bound of `close()`.
