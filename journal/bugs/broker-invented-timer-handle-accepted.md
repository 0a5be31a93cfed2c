# Cancelling an invented timer handle succeeded

- **Found by** a model that read the request handlers; see [fuzzing](../fuzzing.md#invented-timer-handles).
- **Symptom.** A handle with a past position that is no timer, and a due time in a pending bucket, was reported as cancelled. So was a real
  position with another timer's due time, and that timer was then delivered. The native client refuses such handles by their checksum.
- **Cause.** The broker has no index of pending timers by position, so it did not verify a cancellation before the due time.
- **Fix.** After the cancellation is applied, the leader reads the record's header before it answers. If that is no timer with the handle's
  due time, it replays the bucket's events, because a header can be damaged. No command changes, and no cancellation is applied later.
- **Elsewhere.** That replay matched a cancellation by position alone, and now also by its due second, as firing does.
- **Test.** `TimerCancellationTest#handleWithAnInventedPositionIsNotFound` and `#handleWithTheDueTimeOfAnotherTimerIsNotFound`.
- **Cost.** One random read for each cancellation whose record has left memory, at most four at a time. It was not measured.

## Unverified handles

- **Symptom.** Any handle was reported as cancelled while 4,096 reads waited, or if its record could not be read. If it was a real position with another due time, that timer was delivered.
- **Failed attempt.** Without that limit, a slow disk made the leader refuse valid cancellations with `OVERLOADED`, so their timers fired.
- **Fix.** The header and the bucket are two witnesses. Either proves a timer, and only both disprove one. Beyond the limit, the bucket is read first, which is one sequential
  read for all cancellations of a second. What neither decides is applied as before, and answered as unknown.
- **Rejected.** Answering unknown as soon as 4,096 reads wait: two full requests of one client exceed that, so a burst of genuine cancellations would fail.
  A new error code: a client of 0.3.0 rejects the whole response for a code that it does not know, while it already treats `TIMEOUT` as unknown.
  Retries in the client: each would append another event to an overloaded group.
- **Clients.** The native one throws with `isOutcomeUnknown()`, which the connectors already translate to Remoting's unknown outcome and gRPC's `PROXY_TIMEOUT`.
- **Test.** `#inventedHandleIsNotFoundWhileManyHeadersAreRead`, which was an expected failure, `#unreadableRecordConfirmsOnlyAHandleThatItsBucketHas`,
  `#bucketVerifiesCancellationsWhileManyHeadersAreRead` and `ProducerTest#cancelsTimerByHandle`. `#slowDiskRefusesNoCancellation` now expects the unknown result, and that no timer fires.
- **Consequence.** After a purge and a compaction, nothing distinguishes a repeated cancellation from an invented handle, so both are unknown.
