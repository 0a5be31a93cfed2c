# A timer that was cancelled by a copy's id fired after another move

- **Found by:** an independent model that tested splits and moves.
- **Symptom:** A 0.3.0 client lists a moved timer under the id of its copy. After the next move, a cancellation with that handle returned `cancelled`, and the timer was delivered.
- **Cause:** The owner searched only for ids of groups in which its imported timers originated, and it has aliases only for the first and the previous id. The former owner took the absence of an owner for a cancellation.
- **Test:** `MovedTimerOutcomeTest`.
