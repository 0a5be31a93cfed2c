# An exception whose description throws stopped other keys

- **Found by:** an independent model that tested the core.
- **Symptom:** After one handler failure, 109 and 713 of 2,000 messages were never handled.
- **Cause:** Logging the exception threw, which ended the loop that reports all completed tasks.
- **Fix:** `FailureHandler.toPrintable` replaces such an exception.
- **Test:** `WorkerFailureTest.failureWhoseMessageCannotBeReadIsRetried`.
- **Elsewhere:** See [the failure to create a thread](client-consumer-stalls-after-thread-limit.md).
