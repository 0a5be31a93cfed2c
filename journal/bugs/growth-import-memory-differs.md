# The replicas of a move's target accounted different memory

- **Found by:** The simulator with `--growth`, in 1 of 50 seeds.
- **Symptom:** The ledger of `MOVES` exceeded its structures by a multiple of 16 bytes, until a restart. Apply depends on it.
- **Cause:** A timer that fired into a ready, hidden queue removed that queue from an accounted set, outside any command of the move.
- **Fix:** The set is not accounted, since each hidden queue already is.
- **Test:** The simulator's recount, in `FixedSeedsTest`.
