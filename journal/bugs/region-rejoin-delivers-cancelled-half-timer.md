# A rejoin or an adoption delivered a timer that was cancelled in an open transaction

- **Found by:** An independent model that tested regions. Another found it in `adopt-group`.
- **Reported as:** `archive-adoption-revives-cancelled-timer`.
- **Symptom:** `--commit` scheduled the timer again.
- **Cause:** Only the search of the schedule omitted cancelled timers; a half message's cancellation is in `HeldTimers`.
- **Fix:** The search of transactions omits them too when it reads bodies. The transaction is still listed, so the operator's ids stay valid. A rejoin repeats all cancellations before any commit.
- **Test:** `RejoinOutcomeTest#rejoinKeepsCancellationsDeletionsAndConsumedMessages`, `GroupAdoptionTest#adoptionSendsEachTimerOnceAndKeepsReadDeadLetters`.
