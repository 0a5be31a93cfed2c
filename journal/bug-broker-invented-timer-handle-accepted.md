# Cancelling an invented timer handle succeeds (open)

- **Found by** a model that read the request handlers; see [fuzzing](fuzzing.md#invented-timer-handles).
- **Effect.** A handle with a past position that is no timer, and a due time in a pending bucket, is reported as cancelled. Its event takes
  32 bytes of disk until the bucket's history is deleted. No other timer is affected. The native client refuses such a handle by its checksum.
- **Cause.** The broker has no index of pending timers by position, so it does not verify a cancellation before the due time.
- **Not attempted.** Reading the record costs a random read for each cancellation, and fails for a repeated one after compaction. A keyed
  checksum in the handle is unknown to released clients and absent from stored handles.
- **Test.** `TimerCancellationTest#handleWithAnInventedPositionIsNotFound`, an expected failure.
