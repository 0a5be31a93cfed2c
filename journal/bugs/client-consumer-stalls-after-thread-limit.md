# One failure to create a thread stopped a consumer

- **Found by:** an independent model that tested the native client.
- **Symptom:** At a limit of 150 threads, the consumer handled nothing more and kept its queues.
- **Cause:** `HandlerPool` released a reserved worker only after a `RejectedExecutionException`.
- **Fix:** It also does so after an `OutOfMemoryError`, and tries again at the next poll. Any other exception of the executor, or of a poll,
  terminates the consumer.
- **Test:** `WorkerFailureTest`.
- **Elsewhere:** `CheckResponder` leaked a slot and a credit (`CheckBackTest.checkForWhichNoThreadCanBeCreatedIsRepeated`), and `Connector`
  now fails its connection. A handler's exception whose `getMessage()` throws left its message without a retry
  (`failureWhoseMessageCannotBeReadIsRetried`).
