# A request quota made timers late

- **Found by:** an independent model that tested security.
- **Symptom:** With `--request-rate 10`, a Remoting consumer got timers 21 s late.
- **Cause:** Each pull counted as a request.
- **Fix:** Pulls have no quota.
- **Test:** `RemotingConnectionTest.pullsDoNotCountTowardTheRequestQuota`.
  It fails without the fix.
- **Elsewhere:** The native `FETCH` of readers is exempt too, without a test of its own.
