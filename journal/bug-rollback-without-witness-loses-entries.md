# A rollback without a witness loses entries

- **Found by:** A model that compared the documented limits with the promises.
- **Symptom:** A rolled-back node and a lagging one elect a leader that lacks acknowledged entries.
- **Cause:** No running node and no witness is newer than the snapshot.
- **Fix:** None; the bug is open. Both disks equal those of a group that stopped at the snapshot, which must elect a leader with one node dead. Only a witness on the path of
  every commit could tell the two apart; see [rollback-witnesses.md](rollback-witnesses.md#what-cannot-be-detected).
- **Test:** `VolumeRollbackTest#groupWithoutAWitnessWaitsForTheOldLeader`, an expected failure.
