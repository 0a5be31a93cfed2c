# Completing a send's future broke key order and `close()`

- **Found by:** an independent model that tested the native client.
- **Symptom:** `orTimeout` gave 1, 3. After `cancel`, `close()` dropped 84 of 100 sends.
- **Cause:** The client read `isDone()` of the future that the application can complete.
- **Fix:** `PendingSend` records separately that its outcome was reported. A flush and a close wait for that.
- **Test:** `ProducerFailureTest.failedSendFailsItsSuccessorAfterTheApplicationHasCompletedItsFuture` and
  `flushAndCloseWaitForASendWhoseFutureIsCancelled`. The first case passes.
- **Elsewhere:** `MonitoredProducer` counted such a send as refused, and now returns a future of its own. The client's other futures are
  copies, or nothing reads them.
- **Attempts and cost:** A send allocates a second future only if a flush waits for it, or with metrics.
