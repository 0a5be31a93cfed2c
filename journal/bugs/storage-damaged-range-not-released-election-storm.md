# An unrepairable entry outlived its topic and caused an election storm

- **Found by** an independent model that tested storage.
- **Symptom:** A replacement was not rebuilt, and the group had about 400 terms in 30 s.
- **Cause:** Nothing asked compaction to pass the entry, and a leader that could not read it handed over at once.
- **Fix:** `Repairer` requests its release every 5 s, and compaction retries with a backoff of up to 20 s. A node hands over for this reason once in
  30 s.
- **Test:** `BlockedRebuildTest#entryThatIsDamagedEverywhereCausesFewElectionsAndEndsWithItsTopic`.

That alone failed, because the leader kept the compacted log for the follower that was stuck at the entry. It now keeps no damaged log for a follower.

An entry in the last segment was suspected to stay until the log leaves that segment. That was not reproduced: the log can also be cut at the end of a term,
and the handover begins a new one. `BlockedRebuildTest#entryInTheLastSegmentThatIsDamagedEverywhereEndsWithItsTopic` passes, with a restart that empties the tail cache.
