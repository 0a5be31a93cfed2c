# A timer that was cancelled by a copy's id fired after another move

- **Found by:** an independent model that tested splits and moves.
- **Reported as:** `growth-cancelled-timer-fires-after-second-move`.
- **Symptom:** A 0.3.0 client lists a moved timer under the id of its copy. After the next move, a cancellation with that handle returned `cancelled`, and the timer was delivered.
- **Cause:** The owner searched only for ids of groups in which its imported timers originated, and it has aliases only for the first and the previous id. The former owner took the absence of an owner for a cancellation.
- **Fix:** A group that has imported any timer searches for every forwarded id, so the previous copy's id works. Only the group that issued an id infers a cancellation, and only if the record's header shows an original. An older copy's id gets `TIMER_NOT_FOUND`. One alias for each move lost, because it grows each timer without bound.
- **Cost:** more bucket lookups, and a header read. A repetition after the owner's purge gets `TIMER_NOT_FOUND` if the issuing group is removed, or has imported timers and no longer has the record.
- **Test:** `MovedTimerOutcomeTest`.
