# A rebuilt node fetched snapshots forever from a nearly full disk

- **Found by:** `bin/simulate --growth`, seed 410, in a draft of b1c2015c. 249 other seeds passed.
- **Symptom:** No recovery within 90 s. The budget was 3 MiB, and the state had 2.5 MB in 125 files, mostly schedule buckets and journals.
- **Cause:** Two kinds of attempt alternated, every 9 s.
  1. The receiver had no room for the files and a growing log, so it paused replication. The leader was short of space and deleted that log, so the installed snapshot was useless.
  2. The next attempt made no pause. But it first read the whole snapshot to probe the sender, since it had to delete that useless state. The probe outlasted the pin of 1 s,
     so the checkpoint's file was gone, and ten retries took 5 s. This attempt had also cleared the mark of the pause, so the third was like the first.
- **Fix:** No pause follows another until a download without one has been installed. After deleting its old state, a receiver that has stored nothing requests a new manifest at once.
  The two were tested only together. With them the seed passes, but takes another course from its first snapshot.
- **Test:** `BlockedRebuildTest#slowSnapshotOfAStateThatFillsMostOfTheBudgetIsInstalledUnderLoad`, which timed out without the fix.
- **Cost:** A download without a pause can exceed `disk-budget` by the log that arrives meanwhile, as every second attempt could before.
