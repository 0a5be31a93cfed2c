# A repeated cancellation failed as not found after moves

- **Found by:** an independent model that tested history and moves.
- **Symptom:** Cancelling a cancelled timer again, days before its due time, returned `TIMER_NOT_FOUND`. The timer was not delivered.
- **Cause:** Once the last owner has purged the timer or is removed, the group of the handle infers the cancellation from the original record. It skipped that if its bucket had any timer with that id,
  including a dead copy from a move back and away again. It also took an unreadable record for an unknown timer.
- **Fix:** The inference runs unless the bucket has the original timer itself, and an unreadable record gives `TIMEOUT`, as it does without a move.
- **Tests:** `MovedTimerOutcomeTest#cancellationCanBeRepeatedWhileTheFirstOwnerHasOnlyAFormerCopy` and `#repeatedCancellationIsUnverifiedIfTheFirstRecordIsUnreadable`.
- **What failed:** 45 random sequences of moves and cancellations passed, because their groups purged at the same time.
- **Unchanged:** After the handle's group is removed, no record proves that the timer existed, and the error says that no group remembers it.
