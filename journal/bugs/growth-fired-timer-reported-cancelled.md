# A fired timer was reported as cancelled after a move

- **Found by:** The simulator with `--growth`.
- **Symptom:** A recall succeeded 2 s after its message had been delivered.
- **Cause:** No group had the timer's history any more. The source takes that for a purged cancellation unless the timer is due, and judged that by its own clock, which was behind.
- **Fix:** The log's timestamp and the highest fired time count too.
- **Test:** `MoveServiceTest#firedTimerIsNotReportedAsCancelledByASourceWhoseClockIsBehind`.
