# Damage to a sync marker and its entry lost the entry

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** The damaged replica and a lagging one elected a leader that lacked an acknowledged entry.
- **Cause:** With both copies of the newest marker and the last entry unreadable, the files looked like those after a torn write.
- **Fix:** Each half of a marker slot ends with a `MarkerTrailer` inside one sector. It repeats the marker, and has the checksums of the sectors that the write replaces.
  A torn write leaves an old trailer or an old sector, and is ignored as before. Otherwise the trailer's marker counts, and the replica votes by it.
  A slot without any readable copy or trailer makes the replica a restored one, which catches up before it votes.
- **Test:** `LastEntryTest#noNodeLeadsWithoutAnAcknowledgedEntryWhoseMarkerIsDamagedToo` and `...WhoseMarkerBlockIsZeroed`.
  `SyncMarkerFileTest#tornSlotIsNeverTakenForADamagedOne` tries every subset of written sectors, each also with a flipped bit.
- **Rejected:** Treating every unreadable slot as a loss, which would keep two nodes from electing a leader after a power loss. A second sync for each commit.
- **Cost:** A marker embeds 1,928 instead of 2,000 bytes, and its write computes seven more checksums, which was not measured. If a whole slot is damaged while
  the node is down and a second node is down too, the group waits for that one. A device that destroys a whole block at a power loss has the same effect.
