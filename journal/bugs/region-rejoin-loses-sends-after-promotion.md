# A rejoin lost the sends of a promoted primary

- **Found by:** An independent model that tested regions.
- **Symptom:** The standby's log was longer than the promoted primary's. `rejoin` sent none of 50 acknowledged messages, and exited with 0.
- **Cause:** It took the end of the shorter log for the fork.
- **Fix:** `LogFork` compares the epochs of both logs' record ids. See [the design](../group-adoption.md#what-the-cluster-has), with its costs.
- **Test:** `LogForkTest#promotedLogForksAtItsPromotion`.
