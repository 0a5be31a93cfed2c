# Cancelling an invented timer handle succeeded

- **Found by** a model that read the request handlers; see [fuzzing](../fuzzing.md#invented-timer-handles).
- **Symptom.** A handle with a past position that is no timer, and a due time in a pending bucket, was reported as cancelled. So was a real
  position with another timer's due time, and that timer was then delivered. The native client refuses such handles by their checksum.
- **Cause.** The broker has no index of pending timers by position, so it did not verify a cancellation before the due time.
- **Fix.** After the cancellation is applied, the leader reads the record's header before it answers. If that is no timer with the handle's
  due time, it replays the bucket's events, because a header can be damaged. No command changes, and no cancellation is applied later.
- **Elsewhere.** That replay matched a cancellation by position alone, and now also by its due second, as firing does.
- **Test.** `TimerCancellationTest#handleWithAnInventedPositionIsNotFound` and `#handleWithTheDueTimeOfAnotherTimerIsNotFound`.
- **Open, after a failed attempt.** Any handle is reported as cancelled while 4,096 reads wait, or if its record cannot be read. If it is a real position with another due time, that timer is delivered.
  `#inventedHandleIsNotFoundWhileManyHeadersAreRead` is expected to fail. Without that limit it passes, but a slow disk then makes the leader refuse valid cancellations
  with `OVERLOADED`, so their timers fire. `#slowDiskRefusesNoCancellation` showed that, and the limit stays.
  After a purge, nothing distinguishes a dropped record from a repeated cancellation. An invented handle's event takes 32 bytes, as a repeated one's does.
- **Cost.** One random read for each cancellation whose record has left memory, at most four at a time. It was not measured.
