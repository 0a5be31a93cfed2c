# Damage to a sync marker and its entry loses the entry

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** The damaged replica and a lagging one elect a leader that lacks an acknowledged entry.
- **Cause:** With both copies of the newest marker and the last entry unreadable, the files look like those after a torn write.
- **Fix:** None; the bug is open. Treating that state as a loss would keep two nodes from electing a leader after a power loss that tears both writes.
- **Test:** `LastEntryTest#noNodeLeadsWithoutAnAcknowledgedEntryWhoseMarkerIsDamagedToo`, an expected failure.
