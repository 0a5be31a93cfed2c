# An adoption omitted dead letters that an application had read

- **Found by:** An independent model that tested the archive and recovery.
- **Symptom:** 4 unresolved dead letters were lost.
- **Cause:** The backlog started at the listed subscriptions, and `%OPERATOR%` is implicit until the first resolution.
- **Fix:** It always counts for a dead-letter topic.
- **Test:** `GroupAdoptionTest#adoptionSendsEachTimerOnceAndKeepsReadDeadLetters`.
