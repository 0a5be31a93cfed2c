# After `remove-group`, a producer of 0.3.0 got no check of its open transaction

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-old-producer-gets-no-checks-after-removal`.
- **Symptom:** The producer's database had committed, but the message and all later ones of its key stayed hidden.
- **Cause:** That client takes a transaction's group from its connection, so the new owner relays checks through the first group. The removal did not wait for that need.
- **Fix:** A draining group reports whether such a producer has asked it for checks in the last 30 s, and each group reports the draining groups whose transactions it still has open.
  The controller delays the removal while both hold. Newer producers cause no wait, except for 3 s after an election.
- **Rejected:** Delaying the move. A busy producer always has an open transaction, while the moved ones are a finite set.
- **Test:** `RemovalCheckScenarioTest`
- **Remains:** A producer of 0.3.0 that is down throughout the removal is not noticed, and gets no such check later.
