# A snapshot filled the disk and never ended

- **Found by** an independent model that tested storage.
- **Symptom:** A restarted follower stayed a learner with 0 MiB free.
- **Cause:** The old state was deleted only after the new one was installed.
- **Fix:** If the disk is full, or the rest of the snapshot would leave less than a ninth of the budget free, the replica first installs an empty
  state. The check also runs while the log is copied.
- **Test:** `BlockedRebuildTest#snapshotThatDoesNotFitBesideTheOldStateReplacesIt`.

Cost: the old state then serves no repair. Open: with room on the disk, a node still exceeds `disk-budget` during a rebuild.
